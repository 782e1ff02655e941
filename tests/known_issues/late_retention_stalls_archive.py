"""C1390: a partitioned view that gets RETAIN HISTORY between two replacements does not start its archive.

Control: the views have one partition.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from answer_helpers import IS_CONTROL, exit_with_verdict
from harness import Cluster, wait_until

VIEW_COUNT = 8
cluster = Cluster(frontend_count=1, compute_clusters=("main", "main"))
session = cluster.open_connection()
for table in ["loads", "scans"]:
    session.run_query(f"CREATE TABLE {table} (id int PRIMARY KEY, size int); INSERT INTO {table} VALUES (1, 0)")


def write_tables(connection):
    while True:
        connection.try_query("UPDATE loads SET size = size + 1; UPDATE scans SET size = size + 1")
        time.sleep(0.2)


def change_view(index):
    connection, view = cluster.open_connection(), f"MATERIALIZED VIEW sizes_{index}"
    connection.run_query(f"CREATE {view} AS SELECT id, size + 1 AS size FROM scans")
    connection.run_query(f"ALTER {view} SET (PARTITIONS = {1 if IS_CONTROL else 2})")
    # The creation must precede the default history.
    time.sleep(16)
    connection.run_query(f"CREATE OR REPLACE {view} AS SELECT id, size + 2 AS size FROM loads")
    connection.run_query(f"ALTER {view} SET (RETAIN HISTORY FOR '1 hour')")
    time.sleep(index / 4)
    connection.run_query(f"CREATE OR REPLACE {view} AS SELECT id, size + 3 AS size FROM scans")


def count_unarchived_views():
    return VIEW_COUNT - len(session.run_query("SELECT DISTINCT name FROM tidemark.archives"))


threading.Thread(target=write_tables, args=(cluster.open_connection(),), daemon=True).start()
with ThreadPoolExecutor(VIEW_COUNT) as executor:
    list(executor.map(change_view, range(VIEW_COUNT)))
is_archived = wait_until(lambda: count_unarchived_views() == 0, 15)
exit_with_verdict([] if is_archived else [f"there are {count_unarchived_views()} views without an archive"])
