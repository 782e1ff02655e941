"""An unchanged `CREATE OR REPLACE MATERIALIZED VIEW` must keep the history and the grants of a view that no zone affects.

The script creates each view of `QUERIES` in UTC and repeats the statement in another `TimeZone`. `--control` stays in UTC.
"""

import sys

from answer_helpers import exit_with_verdict, start_small_cluster

QUERIES = {
    "series": "SELECT id, i FROM parcels, generate_series(1, id) i",
    "json_aggregate": "SELECT jsonb_agg(id) AS ids FROM parcels",
}

cluster = start_small_cluster()
connection = cluster.open_connection(socket_timeout=30)
for statement in ("CREATE TABLE parcels (id int PRIMARY KEY)", "INSERT INTO parcels VALUES (1)", "CREATE USER reader"):
    connection.run_query(statement)
reader_connection = cluster.open_connection(socket_timeout=30, user="reader")
violations = []
for name, query in QUERIES.items():
    definition = f"CREATE OR REPLACE MATERIALIZED VIEW {name} WITH (RETAIN HISTORY FOR '1h') AS {query}"
    connection.run_query("SET TimeZone = 'UTC'")
    connection.run_query(definition)
    connection.run_query(f"GRANT SELECT ON {name} TO reader")
    expected_rows = connection.run_query(f"SELECT * FROM {name}")
    [(timestamp,)] = connection.run_query(f"SELECT mz_now() FROM {name}")
    if "--control" not in sys.argv:
        connection.run_query("SET TimeZone = 'Asia/Tokyo'")
    connection.run_query(definition)
    result = connection.try_query(f"SELECT * FROM {name} AS OF {timestamp}")
    if result != expected_rows:
        violations.append(f"{name} lost its history: {result}")
    result = reader_connection.try_query(f"SELECT * FROM {name}")
    if result != expected_rows:
        violations.append(f"{name} lost its grant: {result}")
exit_with_verdict(violations)
