"""K26: a write that reads a busy temporal view never commits.

Steps: one row of a view expires every 2 ms, and an `INSERT ... SELECT` of its count runs with a timeout of 5 s.
`--control` has no future expiry.
Expected: it commits.
"""

import sys

from disk_helpers import IS_CONTROL, get_timestamp
from harness import Cluster, is_error, log_message

cluster = Cluster(frontend_count=1)
connection = cluster.open_connection(socket_timeout=40)
connection.run_query("CREATE TABLE leases (id int PRIMARY KEY, expires_at bigint); CREATE TABLE totals (total bigint)")
first_expiry = get_timestamp(connection) - (200_000 if IS_CONTROL else 0)
connection.run_query(f"INSERT INTO leases SELECT i, {first_expiry} + 2 * i FROM generate_series(1, 50000) i")
connection.run_query("CREATE MATERIALIZED VIEW live AS SELECT count(*) FROM leases WHERE mz_now() < expires_at")
connection.run_query("SELECT * FROM live; SET statement_timeout = '5s'")
result = connection.try_query("INSERT INTO totals SELECT * FROM live")
log_message("INSERT:", result if is_error(result) else "committed")
sys.exit(int(is_error(result)))
