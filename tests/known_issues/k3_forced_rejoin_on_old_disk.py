"""K3: `--force-coordinator-rejoin` on a rolled-back disk loses acknowledged cuts.

Steps: copy the directory of one coordinator, and kill a second. The first and the third then commit a cross-log transaction and a
CREATE TABLE. Kill all nodes. The third stays down; the first starts on its copy, and both others with `--force-coordinator-rejoin`.
The frontend starts with an empty directory. `--control` starts the first on its own directory.
Expected: each answer includes the acknowledged rows and the table, or is refused.
"""

import shutil
import sys
import time

from disk_helpers import IS_CONTROL, grep_log, list_exited_nodes, query_with_retry
from harness import Cluster, is_error, log_message

cluster = Cluster(frontend_count=1)
connection = cluster.open_connection()
connection.run_query("CREATE TABLE transfers (id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2")
connection.run_query("INSERT INTO transfers SELECT generate_series(1, 20)")
lost = cluster.find_coordinator_leader()
rolled_back, stale = [name for name in cluster.list_nodes("coordinator") if name != lost]
time.sleep(1.5)
cluster.kill_nodes(stale)
cluster.pause_nodes(rolled_back)
cluster.copy_directory(cluster.get_data_directory(rolled_back), f"{cluster.directory}/copy")
cluster.resume_nodes(rolled_back)
connection.run_query("INSERT INTO transfers SELECT generate_series(21, 40)")
connection.run_query("CREATE TABLE added (id int)")
cluster.kill_nodes(*[name for name in cluster.names if name != stale])
if not IS_CONTROL:
    cluster.copy_directory(f"{cluster.directory}/copy", cluster.get_data_directory(rolled_back))
for name in (rolled_back, stale):
    cluster.start_node(name, "--force-coordinator-rejoin")
shutil.rmtree(cluster.get_data_directory("frontend-00"))
cluster.start_nodes("frontend-00")
LIST_TABLES = "SELECT count(*) FROM information_schema.tables WHERE table_name = 'added'"
early_tables = query_with_retry(cluster, LIST_TABLES, 10)
log_message(f"tables named `added` before the ingest workers start: {early_tables}")
cluster.start_nodes(*cluster.list_nodes("ingest"))
rows = query_with_retry(cluster, "SELECT count(*) FROM transfers", 12)
log_message(
    f"rows of 40: {rows}; exited nodes: {list_exited_nodes(cluster)}; {grep_log(cluster, 'ingest-00', 'lost cuts|diverged')[:1]}"
)
sys.exit(1 if early_tables == [("0",)] or (not is_error(rows) and rows != [("40",)]) else 0)
