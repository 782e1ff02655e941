"""K9: a materialized view fails on a subquery that no row needs, and a constant FALSE does not suppress an error.

Steps: each query runs one-shot and as a materialized view. `--control` uses a divisor of 1 and small values.
Expected: no rows and no error, as in PostgreSQL 15.
"""

import sys

from disk_helpers import IS_CONTROL
from harness import Cluster, log_message

cluster = Cluster(frontend_count=1)
connection = cluster.open_connection()
divisor, large_value = (1, 1) if IS_CONTROL else (0, 2147483647)
connection.run_query(f"""CREATE TABLE empty_loads (id int PRIMARY KEY); CREATE TABLE loads (id int PRIMARY KEY); INSERT INTO loads VALUES (1);
    CREATE TABLE items (id int PRIMARY KEY, divisor int, weight int); INSERT INTO items VALUES (1, {divisor}, {large_value})""")
QUERIES = [
    "SELECT id, (SELECT sum(1 / divisor) FROM items) AS total FROM empty_loads",
    "SELECT id FROM empty_loads WHERE id IN (SELECT 1 / divisor FROM items)",
    "SELECT id FROM loads WHERE CASE WHEN id = 1 THEN false ELSE (SELECT sum(weight * 2) FROM items) > 0 END",
    f"SELECT id FROM loads WHERE 1 = 0 AND 1 / {divisor} > id",
]
violation_count = 0
for index, query in enumerate(QUERIES):
    one_shot = connection.try_query(query)
    stored = connection.try_query(f"CREATE MATERIALIZED VIEW view_{index} AS {query}") or connection.try_query(
        f"SELECT * FROM view_{index}"
    )
    log_message(f"{query}: one-shot {one_shot}, materialized {stored}")
    violation_count += one_shot != [] or stored != []
sys.exit(1 if violation_count else 0)
