"""An expression over a constant key of a rollup sees the NULL of the total row. In PostgreSQL 15 it does not."""

from answer_helpers import exit_with_verdict, start_small_cluster

connection = start_small_cluster().open_connection()
connection.run_query("CREATE TABLE loads AS SELECT 1 AS id")
rows = connection.run_query("SELECT upper('a') IS NULL FROM loads GROUP BY ROLLUP (upper('a')) ORDER BY 1")
exit_with_verdict([] if rows == [("f",), ("f",)] else [f"the rollup gives {rows}"])
