"""C618: the dependent of a retained view waits for that view's former query, which is stuck.

Control: the view retains no history.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster

session = start_small_cluster().open_connection()
options = "" if IS_CONTROL else "WITH (RETAIN HISTORY FOR '1h')"
# With 30,000 rows, it needs 900 million evaluations.
slow_query = "SELECT count(*) FROM scans a JOIN scans b ON md5(md5(a.id::text || b.id)) < '0001'"
session.run_query("CREATE TABLE scans (id int PRIMARY KEY)")
session.run_query(f"CREATE MATERIALIZED VIEW matches {options} AS {slow_query}")
session.run_query("CREATE MATERIALIZED VIEW doubled AS SELECT 2 * count AS count FROM matches")
assert session.run_query("TABLE doubled") == [("0",)]
session.run_query("INSERT INTO scans SELECT generate_series(1, 30000)")
session.run_query("CREATE OR REPLACE MATERIALIZED VIEW matches AS SELECT count(*) FROM scans")
assert session.run_query("TABLE matches") == [("30000",)]
session.run_query("SET statement_timeout = '15s'")
result = session.try_query("TABLE doubled")
exit_with_verdict([] if result == [("60000",)] else [f"the dependent gives {result}"])
