"""A materialized view fails on a row that its join does not need. With --control no row fails.

Expected: a view agrees with its query (K9), and a read before a commit with the one after it (W14).
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster

QUERY = "SELECT dock FROM docks JOIN loads ON loads.id = load_id WHERE dock = 7 AND 100 / pallets > 10"
connection = start_small_cluster().open_connection()
connection.run_query(f"""
    CREATE TABLE loads (id int PRIMARY KEY, pallets int); INSERT INTO loads VALUES (1, 2);
    CREATE TABLE docks (dock int PRIMARY KEY, load_id int); INSERT INTO docks VALUES (7, 1);
    CREATE MATERIALIZED VIEW heavy_docks AS {QUERY};
    CREATE MATERIALIZED VIEW dock_totals AS SELECT total FROM docks LEFT JOIN
        (SELECT id, sum(pallets) total FROM loads GROUP BY id HAVING 100 / sum(pallets) > 1) totals ON id = load_id""")
connection.run_query(f"BEGIN; INSERT INTO loads VALUES (2, {int(IS_CONTROL)}); SAVEPOINT written")
early_result = connection.try_query("TABLE dock_totals")
connection.run_query("ROLLBACK TO written; COMMIT")
comparisons = [
    ("one-shot", connection.try_query(QUERY), connection.try_query("TABLE heavy_docks")),
    ("before the commit", early_result, connection.try_query("TABLE dock_totals")),
]
exit_with_verdict([f"{name} {rows}, after the commit {stored}" for name, rows, stored in comparisons if rows != stored])
