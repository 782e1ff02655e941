"""K1: the coordinators and all witnesses return on older copies, and serve a table without an acknowledged row.

Control: the ingest worker keeps its directory, and so detects the rollback.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import is_error, wait_until

cluster = start_small_cluster()
cluster.open_connection().run_query("CREATE TABLE shipments (id int PRIMARY KEY)")
cluster.kill_nodes(*cluster.names)
names = [name for name in cluster.names if not (IS_CONTROL and name.startswith("ingest"))]
directories = [cluster.get_data_directory(name) for name in names]
for directory in directories:
    cluster.copy_directory(directory, f"{directory}.copy")
cluster.start_nodes(*cluster.names)
cluster.connect_with_retry().run_query("INSERT INTO shipments VALUES (1)")
cluster.kill_nodes(*cluster.names)
for directory in directories:
    cluster.copy_directory(f"{directory}.copy", directory)
cluster.start_nodes(*cluster.names)
wait_until(lambda: not is_error(cluster.try_query("TABLE shipments")), 10 if IS_CONTROL else 60)
exit_with_verdict(["an acknowledged row is missing"] if cluster.try_query("TABLE shipments") == [] else [])
