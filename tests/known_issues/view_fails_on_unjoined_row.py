"""K9 and W14: a materialized view fails on a row that its join does not need, but only after that row's commit.

Expected: the query, and the view before and after the commit, return the same row. With --control no row fails.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster

QUERY = "SELECT dock FROM docks JOIN loads ON loads.id = load_id WHERE dock = 7 AND 100 / pallets > 10"
connection = start_small_cluster().open_connection()
connection.run_query(f"""
    CREATE TABLE loads (id int PRIMARY KEY, pallets int); INSERT INTO loads VALUES (1, 2);
    CREATE TABLE docks (dock int PRIMARY KEY, load_id int); INSERT INTO docks VALUES (7, 1);
    CREATE MATERIALIZED VIEW heavy_docks AS {QUERY}""")
connection.run_query(f"BEGIN; INSERT INTO loads VALUES (2, {int(IS_CONTROL)})")
results = [connection.try_query("TABLE heavy_docks")]
connection.run_query("COMMIT")
results += [connection.try_query(QUERY), connection.try_query("TABLE heavy_docks")]
violation = f"before the commit {results[0]}, one-shot {results[1]}, after the commit {results[2]}"
exit_with_verdict([] if results == [[("7",)]] * 3 else [violation])
