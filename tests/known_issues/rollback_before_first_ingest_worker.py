"""A rollback of the coordinators before the first ingest worker has joined silently drops acknowledged DDL.

With --control the frontend keeps its directory, and so detects the rollback.
"""

import shutil

from answer_helpers import IS_CONTROL, exit_with_verdict
from harness import Cluster, is_error, wait_until

ROLE_QUERY = "SELECT count(*), mz_now() > 0 FROM pg_roles WHERE rolname = 'auditor'"
cluster = Cluster(ingest_count=0, compute_clusters=(), frontend_count=1)
directories = [cluster.get_data_directory(name) for name in cluster.list_nodes("coordinator")]
cluster.kill_nodes(*cluster.names)
for directory in directories:
    shutil.copytree(directory, f"{directory}.copy")
for name in cluster.names:
    cluster.start_node(name)
cluster.connect_with_retry().run_query("CREATE ROLE auditor")
cluster.kill_nodes(*cluster.names)
for directory in directories:
    shutil.rmtree(directory)
    shutil.move(f"{directory}.copy", directory)
if not IS_CONTROL:
    shutil.rmtree(cluster.get_data_directory("frontend-00"))
for name in cluster.names:
    cluster.start_node(name)
wait_until(lambda: not is_error(cluster.try_query(ROLE_QUERY)), 10 if IS_CONTROL else 60)
exit_with_verdict(["an acknowledged role is missing"] if cluster.try_query(ROLE_QUERY) == [("0", "t")] else [])
