"""Nothing limits the sum of a worker's views, so views that are each below their limit exhaust its memory.

Steps: a compute worker is killed above 300 MiB, as by a memory cgroup. It gets 20 views of 25 MB, each with a limit of 100 MB.
Expected: some view is refused or fails, and the worker lives. With --control it gets 2 views.
"""

import sys

from harness import Cluster, is_error, wait_until
from stress_helpers import IS_CONTROL, MemoryCap

cluster = Cluster(frontend_count=1, flags={"compute": ["--view-memory-limit-bytes=100000000"]})
cap = MemoryCap(cluster, ["compute-00"], 300)
connection = cluster.open_connection(socket_timeout=60)
connection.run_query("CREATE TABLE ids (id int PRIMARY KEY); INSERT INTO ids SELECT generate_series(1, 250)")
for index in range(2 if IS_CONTROL else 20):
    connection.run_query(f"CREATE MATERIALIZED VIEW v{index} AS SELECT id, repeat(id::text, 40000) FROM ids")
    assert wait_until(
        lambda index=index: cap.kills or not is_error(cluster.try_query(f"SELECT count(*) FROM v{index}")), 60
    )
cap.stop_monitor()
sys.exit(int(bool(cap.kills)))
