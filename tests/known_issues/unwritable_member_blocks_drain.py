"""C144: the drain of a log's member waits for another member that has restarted and cannot write.

A limit on the size of its files stands for a full disk. With --control that member restarts without the limit.
"""

import functools
import resource
import subprocess
from unittest import mock

from harness import wait_until
from operations import IS_CONTROL, OperatedCluster, report_result

DRAINED_NODE, UNWRITABLE_NODE, SPARE_NODE = "ingest-00", "ingest-02", "ingest-03"
# Less than the padding of a log segment.
FILE_LIMIT_BYTES = 128 << 10

cluster = OperatedCluster(frontend_count=1, extra_keys=[SPARE_NODE])
cluster.open_connection().run_query("CREATE TABLE t (note text); INSERT INTO t VALUES ('')")
cluster.wait_until_ready()
cluster.kill_nodes(UNWRITABLE_NODE)
# More rows than that member can receive without a write, so that it never catches up.
connection = cluster.open_connection()
for _ in range(4):
    connection.run_query("INSERT INTO t SELECT repeat('x', 1000) FROM generate_series(1, 6000)")
# The node inherits that Python ignores SIGXFSZ, so its writes fail with EFBIG.
with mock.patch("subprocess.Popen", functools.partial(subprocess.Popen, restore_signals=False)):
    cluster.start_node(UNWRITABLE_NODE)
if not IS_CONTROL:
    resource.prlimit(cluster.processes[UNWRITABLE_NODE].pid, resource.RLIMIT_FSIZE, (FILE_LIMIT_BYTES,) * 2)
    assert wait_until(lambda: "cannot write the log" in cluster.read_log(UNWRITABLE_NODE))
cluster.join_node(SPARE_NODE)
assert wait_until(lambda: "registered" in cluster.read_log(SPARE_NODE))
status, output = cluster.run_tool("drain", DRAINED_NODE, "--timeout=12s")
report_result("still holds" in output, f"the drain exited with status {status}: {output}")
