"""A set-returning function in a select list that can fail keeps LIMIT from ending a joined recursion.

Usage: SCRIPT BINARY [--control]. --control omits that function. Expected: 3 rows, as in PostgreSQL.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster

connection = start_small_cluster().open_connection(statement_timeout=3000)
connection.run_query(
    "CREATE TABLE d (id int PRIMARY KEY, code text); INSERT INTO d SELECT g, g::text FROM generate_series(1, 20) g"
)
result = connection.try_query(f"""
    WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r)
    SELECT code::int * {"1" if IS_CONTROL else "generate_series(1, 1)"} FROM r JOIN d ON id = n LIMIT 3""")
exit_with_verdict([] if result == [("1",), ("2",), ("3",)] else [f"the query gives {result}"])
