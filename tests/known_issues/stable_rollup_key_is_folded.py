"""A constant key of a rollup that is stable in PostgreSQL keeps its value inside an expression of the total.

Expected: the rows of PostgreSQL 15, which does not fold such a key.
"""

from answer_helpers import exit_with_verdict, start_small_cluster

connection = start_small_cluster().open_connection()
violations = []
for key in ["current_database()", "DATE '2024-05-06'::text"]:
    result = connection.run_query(f"SELECT {key} IS NULL GROUP BY ROLLUP ({key}) ORDER BY 1")
    if result != [("f",), ("t",)]:
        violations.append(f"{key} is not NULL in the total")
exit_with_verdict(violations)
