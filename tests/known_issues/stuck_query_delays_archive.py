"""C618: the archive of a replaced view waits for that view's former query, which is stuck.

Control: the former query has few rows.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import wait_until

session = start_small_cluster().open_connection()
# With 30,000 rows, it needs 900 million evaluations.
slow_query = "SELECT count(*) FROM scans a JOIN scans b ON md5(md5(a.id::text || b.id)) < '0001'"
session.run_query("CREATE TABLE scans (id int PRIMARY KEY)")
session.run_query(f"CREATE MATERIALIZED VIEW matches WITH (RETAIN HISTORY FOR '1h') AS {slow_query}")
assert session.run_query("TABLE matches") == [("0",)]
row_count = 30 if IS_CONTROL else 30000
session.run_query(f"INSERT INTO scans SELECT generate_series(1, {row_count})")
session.run_query("CREATE OR REPLACE MATERIALIZED VIEW matches AS SELECT count(*) FROM scans")
[(replaced_at,)] = session.run_query("SHOW last_commit_timestamp")
assert session.run_query("TABLE matches") == [(str(row_count),)]
is_archived = wait_until(lambda: session.run_query(f"SELECT FROM tidemark.archives WHERE upper > {replaced_at}"), 15)
exit_with_verdict([] if is_archived else ["the archive has not reached the replacement"])
