"""A key of a rollup that PostgreSQL folds to a constant is NULL inside an expression of the total.

Expected: the rows of PostgreSQL 15, in which the expression reads the constant.
"""

from answer_helpers import exit_with_verdict, start_small_cluster

connection = start_small_cluster().open_connection()
violations = []
for key in ["upper('a')", "(1 + 1)"]:
    result = connection.run_query(f"SELECT {key} IS NULL GROUP BY ROLLUP ({key}) ORDER BY 1")
    if result != [("f",), ("f",)]:
        violations.append(f"{key} is NULL in the total")
exit_with_verdict(violations)
