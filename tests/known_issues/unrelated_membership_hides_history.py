"""A role that cannot search the first of two schemas with one name joins a role. With --control it joins none.

Expected: AS OF an earlier time succeeds, because that role has never had a privilege (C132).
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from disk_helpers import commit_statement
from harness import is_error

SCHEMA = """
    CREATE ROLE app LOGIN; CREATE ROLE guest; CREATE SCHEMA tenant; CREATE TABLE tenant.orders (id int);
    CREATE TABLE orders (id int) WITH (RETAIN HISTORY FOR '1h'); GRANT SELECT ON orders TO app"""
cluster = start_small_cluster()
operator = cluster.open_connection()
position = commit_statement(operator, SCHEMA)
if not IS_CONTROL:
    operator.run_query("GRANT guest TO app")
reader = cluster.open_connection(user="app", search_path="tenant, public")
result = reader.try_query(f"SELECT * FROM orders AS OF {position}")
exit_with_verdict([result] if is_error(result) else [])
