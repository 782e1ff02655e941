"""K20: a view stays on a worker that is cut off from all ingest workers, although another worker reaches them.

Control: the worker is cut off from the coordinators too, so it counts as down.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict
from harness import Cluster, is_error, wait_until

flags = {"compute": ["--replication-factor=1"]}
cluster = Cluster(compute_clusters=("main", "main"), frontend_count=1, use_proxies=True, flags=flags)
session = cluster.open_connection()
session.run_query("CREATE TABLE scans (id int PRIMARY KEY)")
session.run_query("CREATE MATERIALIZED VIEW scan_count AS SELECT count(*) FROM scans")
session.run_query("TABLE scan_count")
[worker] = wait_until(lambda: [name for name in cluster.list_nodes("compute") if "hydrated" in cluster.read_log(name)])
peers = cluster.list_nodes("ingest") + (cluster.list_nodes("coordinator") if IS_CONTROL else [])
cluster.set_partition(([worker], peers))
session.run_query("INSERT INTO scans VALUES (1)")
[(timestamp,)] = session.run_query("SHOW last_commit_timestamp")
subscription = f"SUBSCRIBE scan_count AS OF {timestamp} UP TO {timestamp} + 1"
is_served = wait_until(lambda: not is_error(cluster.try_query(subscription)), 30 if IS_CONTROL else 10)
exit_with_verdict([] if is_served else ["the view has not reached the write"])
