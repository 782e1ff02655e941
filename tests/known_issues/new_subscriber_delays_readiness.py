"""After a subscription starts, a restarted or new replica waits up to 50 s for history that no replica has.

Steps:
1. Create a view with two replicas, and wait 16 s, so that its first times are compacted.
2. Subscribe to it, without AS OF.
3. Restart one compute worker, and wait for /readyz.

Expected: it is ready within 20 s. With --control, the subscription starts before the wait of step 1.
"""

import time

from disk_helpers import start_thread
from operations import IS_CONTROL, OperatedCluster, report_result

cluster = OperatedCluster(
    frontend_count=1, compute_clusters=("main",) * 2, flags={"compute": ["--replication-factor=2"]}
)
connection = cluster.open_connection(socket_timeout=60)
connection.run_query("CREATE TABLE docks (id int PRIMARY KEY, load int)")
connection.run_query("INSERT INTO docks SELECT g, 0 FROM generate_series(1, 100) g")
connection.run_query("CREATE MATERIALIZED VIEW total AS SELECT sum(load) FROM docks")
time.sleep(0 if IS_CONTROL else 16)
subscriber = cluster.open_connection(socket_timeout=200)
start_thread(lambda: subscriber.try_query("COPY (SUBSCRIBE total) TO STDOUT"))
time.sleep(18 if IS_CONTROL else 2)
cluster.kill_nodes("compute-00")
cluster.start_nodes("compute-00")
seconds = cluster.wait_until_ready(70)
report_result(seconds > 20, f"the worker was ready after {seconds:.1f} s")
