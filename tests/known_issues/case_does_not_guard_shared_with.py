"""CASE does not guard two references to a correlated WITH query over a view with an unread volatile column.

With --control that column is a constant.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster

connection = start_small_cluster().open_connection()
connection.run_query("CREATE TABLE items (id int PRIMARY KEY, total int, quantity int)")
connection.run_query("INSERT INTO items VALUES (1, 10, 2), (2, 30, 0)")
tag = "0.5" if IS_CONTROL else "random()"
connection.run_query(f"CREATE VIEW priced AS SELECT id, total / quantity AS price, {tag} AS tag FROM items")
result = connection.try_query("""SELECT CASE WHEN total > 100 THEN (
    WITH w AS (WITH z AS (SELECT id, price FROM priced) SELECT price FROM z WHERE id = o.id)
    SELECT sum(a.price + b.price) FROM w a, w b) END FROM items o WHERE id < 2""")
exit_with_verdict([] if result == [(None,)] else [f"{result}, expected NULL"])
