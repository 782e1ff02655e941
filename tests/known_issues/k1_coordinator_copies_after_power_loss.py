"""K1: after a power loss, coordinators on copies from the last second lose acknowledged DDL and cross-log transactions, undetected.

Steps: copy the coordinators' directories while they are paused. Commit one transaction with rows in two logs and a CREATE TABLE. Kill all
nodes before any writes `lineage.json`, and discard what was never fsynced: each `lineage.last` gets its earlier contents. Start the coordinators on the copies.
`--control` starts them on their own directories.
Expected: the acknowledged rows and the table exist, or the deployment refuses service.
"""

import sys
import time

from disk_helpers import (
    IS_CONTROL,
    list_exited_nodes,
    query_with_retry,
    read_files,
    run_between_lineage_writes,
    write_files,
)
from harness import Cluster, is_error, log_message

cluster = Cluster(frontend_count=1)
connection = cluster.open_connection()
connection.run_query("CREATE TABLE transfers (id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2")
coordinators, unsynced_files = cluster.list_nodes("coordinator"), {}


def copy_and_commit(index):
    cluster.pause_nodes(*coordinators)
    time.sleep(0.01)
    for name in coordinators:
        cluster.copy_directory(cluster.get_data_directory(name), f"{cluster.directory}/copies/{name}")
    unsynced_files.update(read_files(f"{cluster.directory}/*/lineage.last"))
    cluster.resume_nodes(*coordinators)
    connection.run_query(
        f"INSERT INTO transfers SELECT generate_series({20 * index + 1}, {20 * index + 20}); CREATE TABLE added_{index} (id int)"
    )


attempt_count = run_between_lineage_writes(cluster, copy_and_commit)
write_files(unsynced_files)
for name in [] if IS_CONTROL else coordinators:
    cluster.copy_directory(f"{cluster.directory}/copies/{name}", cluster.get_data_directory(name))
cluster.start_nodes(*cluster.names)
rows, table = (
    query_with_retry(cluster, "SELECT count(*) FROM transfers", 20),
    cluster.try_query(f"SELECT * FROM added_{attempt_count - 1}"),
)
log_message(f"rows of {20 * attempt_count}: {rows}; the table: {table}; exited nodes: {list_exited_nodes(cluster)}")
sys.exit(0 if (is_error(rows) and not IS_CONTROL) or (rows == [(str(20 * attempt_count),)] and table == []) else 1)
