"""C649: CREATE TABLE AS gives 40001 beside a feed if it follows another read of its transaction.

Control: the feed writes nothing.
"""

from answer_helpers import IS_CONTROL, SqlError, exit_with_verdict, start_small_cluster

cluster = start_small_cluster()
session, feed = cluster.open_connection(), cluster.open_connection()
session.run_query("CREATE TABLE scans (id int PRIMARY KEY); INSERT INTO scans VALUES (1)")
session.run_query("BEGIN")
session.run_query("SELECT id FROM scans WHERE id = 1")
session.run_query("CREATE TABLE report AS SELECT count(*) FROM scans")
if not IS_CONTROL:
    feed.run_query("INSERT INTO scans VALUES (2)")
result = session.try_query("COMMIT")
exit_with_verdict([f"the commit gives {result}"] if isinstance(result, SqlError) else [])
