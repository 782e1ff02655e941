"""C1234: with `real_time_recency`, a statement that depends on the column count of `*` fails after an upstream ADD COLUMN.

Control: another read with `real_time_recency` precedes the statement.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import is_error
from upstream import Upstream

STATEMENTS = [
    "SELECT * FROM {} ORDER BY 2",
    "INSERT INTO copies (id, weight) SELECT * FROM {}",
    "TABLE {} UNION SELECT 1, 2",
]
upstream, session = Upstream(), start_small_cluster().open_connection(real_time_recency="on")
tables = [f"loads_{index}" for index in range(len(STATEMENTS))]
for table in tables:
    upstream.session.run_query(f"CREATE TABLE {table} (id int PRIMARY KEY)")
upstream.create_source(session)
session.run_query("CREATE TABLE copies (id int, weight int)")
violations = []
for table, statement in zip(tables, STATEMENTS):
    session.run_query(f"TABLE {table}")
    upstream.session.run_query(f"ALTER TABLE {table} ADD weight int; INSERT INTO {table} VALUES (1, 2)")
    if IS_CONTROL:
        session.run_query(f"SELECT count(*) FROM {table}")
    if is_error(result := session.try_query(statement.format(table))):
        violations.append(f"{statement.format(table)} gives {result}")
exit_with_verdict(violations)
