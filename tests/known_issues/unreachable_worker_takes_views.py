"""A compute worker that joins with a wrong --advertise is ready, takes over views, and makes them unreadable.

The advertised port is a closed port of this cluster's own address. With --control it is the worker's node port.
"""

import time

from harness import is_error, log_message
from operations import IS_CONTROL, OperatedCluster, report_result

cluster = OperatedCluster(
    frontend_count=1,
    compute_clusters=["main"],
    extra_keys=["compute-01"],
    flags={"compute": ["--replication-factor=1"]},
)
connection = cluster.open_connection()
connection.run_query("CREATE TABLE t (id int PRIMARY KEY)")
for index in range(6):
    connection.run_query(f"CREATE MATERIALIZED VIEW v{index} AS SELECT count(*) + {index} AS total FROM t")
    connection.run_query(f"SELECT * FROM v{index}")
cluster.compute_clusters.append("main")
cluster.join_node("compute-01", f"--advertise={cluster.host}:{cluster.ports['compute-01'] + (0 if IS_CONTROL else 1)}")
time.sleep(15)
connection.run_query("INSERT INTO t VALUES (1)")
errors = [result for index in range(6) if is_error(result := cluster.try_query(f"SELECT * FROM v{index}"))]
log_message(
    "unready:",
    cluster.list_unready_nodes(),
    cluster.list_metrics("coordinator-00", "lagging|underreplicated|node_up.*compute"),
)
report_result(errors, f"{len(errors)} of 6 views are unreadable: {errors[:1]}")
