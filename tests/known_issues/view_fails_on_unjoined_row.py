"""K9: a materialized view fails on a row that its join does not need, although its query succeeds.

Control: no row divides by zero.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster

QUERY = "SELECT dock FROM docks JOIN loads ON loads.id = load_id WHERE dock = 7 AND 100 / pallets > 10"
session = start_small_cluster().open_connection()
session.run_query(f"""
    CREATE TABLE loads (id int PRIMARY KEY, pallets int); INSERT INTO loads VALUES (1, 2), (2, {int(IS_CONTROL)});
    CREATE TABLE docks (dock int PRIMARY KEY, load_id int); INSERT INTO docks VALUES (7, 1);
    CREATE MATERIALIZED VIEW heavy_docks AS {QUERY}""")
assert session.run_query(QUERY) == [("7",)]
result = session.try_query("TABLE heavy_docks")
exit_with_verdict([] if result == [("7",)] else [f"the view gives {result}"])
