"""A dead ingest worker is not replaced while a retained view is stopped, once the other ingest workers have restarted.

Steps: the only compute worker is killed, so the archive of a retained view stops. Then one ingest worker is killed for good, the two others restart with
their disks, and a spare joins.
Expected: `drain` of the dead worker succeeds. The others have all that was ever archived.
Control: the compute worker stays up.
"""

import time

from answer_helpers import IS_CONTROL
from harness import log_message
from operations import OperatedCluster, report_result

cluster = OperatedCluster(frontend_count=1, extra_keys=("ingest-03",))
connection = cluster.open_connection()
connection.run_query("CREATE TABLE scans (id int PRIMARY KEY)")
connection.run_query(
    "CREATE MATERIALIZED VIEW scan_count WITH (RETAIN HISTORY FOR '1 day') AS SELECT count(*) FROM scans"
)
connection.run_query("INSERT INTO scans VALUES (1)")
connection.run_query("TABLE scan_count")
cluster.wait_until_ready()
if not IS_CONTROL:
    cluster.kill_nodes("compute-00")
    cluster.names.remove("compute-00")
time.sleep(1)
cluster.kill_nodes(*cluster.list_nodes("ingest"))
cluster.names.remove("ingest-02")
cluster.start_nodes("ingest-00", "ingest-01")
cluster.join_node("ingest-03")
time.sleep(4)
status, output = cluster.run_tool("drain", "ingest-02", "--timeout=16s")
assert status == 0 or "still being copied" in output, output
log_message(output.strip())
report_result(status != 0, f"drain exited with {status}; unready: {list(cluster.list_unready_nodes())}")
