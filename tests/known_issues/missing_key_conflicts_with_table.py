"""X10: a lookup of a missing key through a security barrier conflicts with a write of another key.

Control: the key exists and is visible.
"""

from answer_helpers import IS_CONTROL, SqlError, exit_with_verdict, start_small_cluster

cluster = start_small_cluster()
feed = cluster.open_connection()
feed.run_query("""
    CREATE TABLE shipments (id int PRIMARY KEY, customer text); INSERT INTO shipments VALUES (1, 'acme');
    CREATE TABLE logins (customer text); INSERT INTO logins VALUES ('acme'); CREATE TABLE notes (note text);
    CREATE VIEW own_shipments AS SELECT id FROM shipments WHERE customer IN (TABLE logins);
    CREATE ROLE acme LOGIN; GRANT SELECT ON own_shipments TO acme; GRANT INSERT ON notes TO acme""")
session = cluster.open_connection(user="acme")
session.run_query(
    f"BEGIN; SELECT FROM own_shipments WHERE id = {1 if IS_CONTROL else 2}; INSERT INTO notes VALUES ('')"
)
feed.run_query("INSERT INTO shipments VALUES (3, 'other')")
result = session.try_query("COMMIT")
exit_with_verdict([f"the commit gives {result}"] if isinstance(result, SqlError) else [])
