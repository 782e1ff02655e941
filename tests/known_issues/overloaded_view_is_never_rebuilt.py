"""A view that lags by more than `--resume-history` must release its inputs and be rebuilt.

Steps, with default flags:
1. Create a join view over 1,000 scans whose snapshot takes less than a second.
2. For 20 s, update the scans about 15 times faster than the view can follow. Then stop all writes.
   `--control` writes at a twentieth of that rate.
3. Poll a strict read of the view, its lag, and the since of `scans`.

Expected: the view's lag and the age of that since never exceed 75 s (the documented limit is 60 s), and the view returns the
right rows within 100 s of the first write.
Needs about 3 cores and 2 GiB.
"""

import sys
import time

from harness import Cluster, is_error, log_message
from stress_helpers import IS_CONTROL, PacedWriters, get_setting, load_rows

BURST_SECONDS, MAX_LAG_MS = get_setting("BURST_SECONDS", 20), 75_000
DEFINITION = (
    "SELECT status, count(*) AS pair_count, sum((scans.id + weight) * price % 1009) AS cost "
    "FROM scans JOIN rates USING (dock) GROUP BY status"
)
cluster = Cluster(frontend_count=1, flags={"compute": ["--replication-factor=1"]})
connection = cluster.open_connection(socket_timeout=60)
connection.run_query("CREATE TABLE scans (id bigint PRIMARY KEY, dock int, weight int, status text)")
connection.run_query("CREATE TABLE rates (id int PRIMARY KEY, dock int, price int)")
load_rows(connection, "scans", "g, g % 10, 0, repeat('s', 100) || (g % 20)", 1000)
load_rows(connection, "rates", "g, g % 10, g", 20_000)
start_time = time.monotonic()
connection.run_query(f"CREATE MATERIALIZED VIEW costs AS {DEFINITION}")
connection.run_query("SELECT count(*) FROM costs")
snapshot_seconds = time.monotonic() - start_time
log_message(f"the snapshot took {snapshot_seconds:.2f} s")
statements_per_second = (0.375 if IS_CONTROL else 7.5) / snapshot_seconds  # One UPDATE costs two snapshots.
start_time = time.monotonic()
writers = PacedWriters(cluster, lambda *_: "UPDATE scans SET weight = weight + 1", 1, statements_per_second)
time.sleep(BURST_SECONDS)
writers.stop_writers()
expected_rows = sorted(connection.run_query(DEFINITION))
log_message(f"the writes have stopped after {writers.commit_count} statements")
is_right, max_lag_ms = False, 0
while not is_right and time.monotonic() < start_time + get_setting("TIMEOUT_SECONDS", 100):
    result = cluster.try_query("SELECT * FROM costs", timeout=10)
    is_right = not is_error(result) and sorted(result) == expected_rows
    ((lag_ms,),) = connection.run_query("SELECT lag_ms FROM tidemark.frontiers WHERE name = 'costs'")
    ((since_age_ms, history_bytes),) = connection.run_query(
        "SELECT upper - since, history_bytes FROM tidemark.frontiers WHERE name = 'scans'"
    )
    ((hold_age_ms,),) = connection.run_query("SELECT max(age_ms) FROM tidemark.holds")
    max_lag_ms = max(max_lag_ms, int(lag_ms), int(since_age_ms))
    log_message(
        f"lag {lag_ms} ms; scans keeps {since_age_ms} ms and {int(history_bytes) >> 20} MiB of history; oldest listed hold "
        f"{hold_age_ms} ms; rebuilds {cluster.read_log('compute-00').count('rebuilding the view')}; "
        f"read: {result.state if is_error(result) else 'right' if is_right else 'wrong'}"
    )
sys.exit(0 if is_right and max_lag_ms <= MAX_LAG_MS else 1)
