"""C1233: while one deleted membership row is retained, each drop of a table from an unrelated publication causes a snapshot.

Control: the source's publication has never had a membership of the partition. Expected: no snapshot.
"""

import time

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from upstream import PORT, Upstream

upstream, cluster = Upstream(), start_small_cluster()
session, writer, report = cluster.open_connection(real_time_recency="on"), upstream.session, upstream.try_connect()
writer.run_query(
    "CREATE TABLE scans (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF scans DEFAULT;"
    "CREATE TABLE spare (); CREATE PUBLICATION other;"
    f"CREATE PUBLICATION feed FOR TABLE {'scans' if IS_CONTROL else 'low'}"
)
# A long transaction, such as that of pg_dump, retains the deleted row.
report.run_query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
writer.run_query("ALTER PUBLICATION feed SET TABLE scans")
options = f"HOST '{upstream.host}', PORT {PORT}, USER 'postgres', DATABASE 'postgres', SSL MODE 'disable'"
session.run_query(f"CREATE CONNECTION feed TO POSTGRES ({options})")
session.run_query("CREATE SOURCE feed FROM POSTGRES CONNECTION feed (PUBLICATION 'feed') FOR ALL TABLES")
session.run_query("TABLE low")
for row_id in range(3):
    writer.run_query("ALTER PUBLICATION other ADD TABLE spare")
    writer.run_query("ALTER PUBLICATION other DROP TABLE spare")
    writer.run_query(f"INSERT INTO scans VALUES ({row_id})")
    time.sleep(1.5)
    assert len(session.run_query("TABLE low")) == row_id + 1
snapshot_count = cluster.read_log("frontend-00").count("reading a snapshot") - 1
exit_with_verdict([f"3 drops from another publication caused {snapshot_count} snapshots"] if snapshot_count else [])
