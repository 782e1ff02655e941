"""A view computes the deviation of a float frame whose start moves again for each row, at every change (C75).

With `--control` the frame's start is fixed.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from stress_helpers import measure_cpu_seconds

FRAME = "UNBOUNDED PRECEDING AND CURRENT ROW" if IS_CONTROL else "CURRENT ROW AND UNBOUNDED FOLLOWING"
cluster = start_small_cluster()
connection = cluster.open_connection(socket_timeout=90)


def measure_update_seconds(type_name):
    connection.run_query(f"""CREATE TABLE legs (id int PRIMARY KEY, distance {type_name});
        INSERT INTO legs SELECT i, i * 0.1 FROM generate_series(1, 20000) i;
        CREATE MATERIALIZED VIEW totals AS
            SELECT id, stddev(distance) OVER (ORDER BY id ROWS BETWEEN {FRAME}) FROM legs""")
    connection.run_query("SELECT count(*) FROM totals")
    statements = "UPDATE legs SET distance = 1 WHERE id = 5", "SELECT * FROM totals WHERE id = 5"
    seconds = measure_cpu_seconds(cluster, "compute-00", connection, *statements)
    connection.run_query("DROP TABLE legs CASCADE")
    return seconds


ratio = measure_update_seconds("float8") / measure_update_seconds("numeric")
exit_with_verdict([f"floats take {ratio:.0f} times as long as numeric"] if ratio > 4 else [])
