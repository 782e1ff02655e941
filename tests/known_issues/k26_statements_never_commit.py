"""K26: a DELETE by mz_now(), and a large UPDATE in a block, never commit.

Steps: (1) one row of a table expires every 2 ms, and `DELETE ... WHERE mz_now() > expires_at` runs with a timeout of 20 s.
(2) a block updates 100,000 rows and is retried for 20 s, while three sessions update single rows.
`--control` has no future expiry and no other writer.
Expected: both commit.
"""

import random
import sys
import time

from disk_helpers import IS_CONTROL, get_timestamp, start_thread
from harness import Cluster, is_error, log_message

cluster = Cluster(frontend_count=1)
connection = cluster.open_connection(socket_timeout=40, statement_timeout=20000)
connection.run_query(
    "CREATE TABLE leases (id int PRIMARY KEY, expires_at bigint NOT NULL); CREATE TABLE accounts (id int PRIMARY KEY, balance int)"
)
connection.run_query("INSERT INTO accounts SELECT i, 0 FROM generate_series(1, 100000) i")
first_expiry = get_timestamp(connection) - (100_000 if IS_CONTROL else 2000)
connection.run_query(f"INSERT INTO leases SELECT i, {first_expiry} + 2 * i FROM generate_series(1, 20000) i")
delete_result = connection.try_query("DELETE FROM leases WHERE mz_now() > expires_at")
log_message("DELETE:", delete_result if is_error(delete_result) else "committed")


def update_single_rows():
    writer = cluster.open_connection()
    while True:
        writer.try_query(f"UPDATE accounts SET balance = balance + 1 WHERE id = {random.randint(1, 100000)}")
        time.sleep(0.002)


for _ in range(0 if IS_CONTROL else 3):
    start_thread(update_single_rows)
time.sleep(0.3)
deadline, attempt_count = time.monotonic() + 20, 0
while time.monotonic() < deadline:
    attempt_count += 1
    connection.run_query("BEGIN; UPDATE accounts SET balance = balance + 1")
    if not is_error(update_result := connection.try_query("COMMIT")):
        break
log_message(f"UPDATE after {attempt_count} attempts:", update_result if is_error(update_result) else "committed")
sys.exit(1 if is_error(delete_result) or is_error(update_result) else 0)
