"""ADD COLUMN ends a subscription to a limit over a join whose order is not unique. With --control no column is added.

Expected: the subscription continues, because the added column follows a primary key and breaks no tie (C130).
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import is_error

QUERY = "SELECT * FROM customers JOIN orders USING (cid) ORDER BY weight LIMIT 3"
cluster = start_small_cluster()
migrator, subscriber = cluster.open_connection(), cluster.open_connection()
migrator.run_query("""
    CREATE TABLE customers (cid int PRIMARY KEY, name text); INSERT INTO customers VALUES (1, 'a');
    CREATE TABLE orders (id int PRIMARY KEY, cid int, weight int)""")
subscriber.run_query(f"BEGIN; DECLARE feed CURSOR FOR SUBSCRIBE ({QUERY})")
if not IS_CONTROL:
    migrator.run_query("ALTER TABLE customers ADD phone text")
migrator.run_query("INSERT INTO orders VALUES (1, 1, 5)")
result = subscriber.try_query("FETCH 1 feed")
exit_with_verdict([result] if is_error(result) else [])
