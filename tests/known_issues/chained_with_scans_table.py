"""Two references to a correlated WITH query that reads another WITH query scan the table instead of looking up keys.

Usage: SCRIPT BINARY [--control]. --control reads the table without the first WITH query.
"""

import time

from answer_helpers import IS_CONTROL, exit_with_verdict, log_message, start_small_cluster

connection = start_small_cluster().open_connection(socket_timeout=30)
connection.run_query(
    "CREATE TABLE items (id int PRIMARY KEY, target int); INSERT INTO items VALUES (1, 10), (2, 20), (3, 30)"
)
connection.run_query("CREATE TABLE big (id int PRIMARY KEY, k text)")
connection.run_query("INSERT INTO big SELECT g, 'n' FROM generate_series(1, 300000) g")
source = "big" if IS_CONTROL else "z"
sql = f"""SELECT (WITH z AS (SELECT id, k FROM big), w AS (SELECT * FROM {source} WHERE id = o.target)
    SELECT max(a.k || b.k) FROM w a, w b) FROM items o"""
durations = []
for _ in range(3):
    start_time = time.monotonic()
    assert connection.run_query(sql) == [("nn",)] * 3
    durations.append(round(time.monotonic() - start_time, 3))
log_message("seconds:", durations)
exit_with_verdict([line for (line,) in connection.run_query("EXPLAIN " + sql) if "big scan" in line])
