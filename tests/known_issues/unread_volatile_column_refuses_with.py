"""Two references to a correlated WITH query give 0A000 for a view's volatile column that neither of them reads.

Expected: the row counts of PostgreSQL.
"""

from answer_helpers import exit_with_verdict, start_small_cluster

connection = start_small_cluster().open_connection()
connection.run_query("CREATE TABLE d (id int PRIMARY KEY); INSERT INTO d VALUES (1), (2)")
connection.run_query("CREATE VIEW tokens AS SELECT id, random() AS token FROM d")
violations = []
for form, query in [
    ("recursion", "SELECT * FROM tokens WHERE id = o.id UNION ALL SELECT t.* FROM w JOIN tokens t ON t.id = w.id + 1"),
    ("limit", "SELECT * FROM tokens WHERE id >= o.id ORDER BY id LIMIT 2"),
    ("window", "SELECT *, rank() OVER (ORDER BY id) FROM tokens WHERE id >= o.id"),
    ("DISTINCT ON", "SELECT DISTINCT ON (id) * FROM tokens WHERE id >= o.id"),
    ("aggregate", "SELECT id, sum(token) FROM tokens WHERE id >= o.id GROUP BY id"),
]:
    sql = f"SELECT (WITH RECURSIVE w AS ({query}) SELECT count(*) FROM w a, w b) FROM d o ORDER BY id"
    if (result := connection.try_query(sql)) != [("4",), ("1",)]:
        violations.append(f"the {form} gives {result}, expected 4 and 1")
exit_with_verdict(violations)
