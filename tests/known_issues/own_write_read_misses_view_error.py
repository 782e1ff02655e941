"""After an own write, a read of a materialized view succeeds, and the same read fails after the commit.

Steps: view `per_pallet` divides by `pallets`. A transaction inserts a load with 0 pallets, reads one dependent view, commits and
reads it again. No other session writes. The dependent views join `per_pallet` with a table that has no row for the key that is
read, or use the division in an EXISTS whose first row already matches.
Expected: both reads give the same rows, or both fail.
With --control the insert is committed before the first read.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import log_message

cluster = start_small_cluster()
connection = cluster.open_connection()
connection.run_query("""
    CREATE TABLE loads (id int PRIMARY KEY, dock int, weight int, pallets int); INSERT INTO loads VALUES (1, 7, 100, 2);
    CREATE TABLE docks (dock int PRIMARY KEY); INSERT INTO docks VALUES (7);
    CREATE TABLE alerts (id int PRIMARY KEY, load_id int);
    CREATE MATERIALIZED VIEW per_pallet AS SELECT id, dock, weight / pallets AS pallet_weight FROM loads;
    CREATE MATERIALIZED VIEW alert_weights AS SELECT a.id, pallet_weight FROM alerts a JOIN per_pallet p ON p.id = a.load_id;
    CREATE MATERIALIZED VIEW dock_weights AS SELECT dock, pallet_weight FROM docks LEFT JOIN per_pallet USING (dock);
    CREATE MATERIALIZED VIEW heavy_docks AS
        SELECT dock FROM docks d WHERE EXISTS (SELECT FROM loads l WHERE l.dock = d.dock AND weight / pallets > 10)""")
CASES = [
    (7, "SELECT * FROM per_pallet WHERE id = 1"),
    (7, "SELECT * FROM alert_weights"),
    (8, "SELECT * FROM dock_weights WHERE dock = 9"),
    (7, "SELECT * FROM heavy_docks"),
]

violations = []
for dock, sql in CASES:
    connection.run_query(f"BEGIN; INSERT INTO loads VALUES (2, {dock}, 100, 0)")
    if IS_CONTROL:
        connection.run_query("COMMIT; BEGIN")
    connection.run_query("SAVEPOINT before_read")
    early_result = connection.try_query(sql)
    connection.run_query("ROLLBACK TO before_read; COMMIT")
    late_result = connection.try_query(sql)
    connection.run_query("DELETE FROM loads WHERE id = 2")
    log_message(f"{sql}: before the commit {early_result}, after it {late_result}")
    if str(early_result) != str(late_result):
        violations.append(f"`{sql}` gives {early_result} before the commit and {late_result} after it")
exit_with_verdict(violations)
