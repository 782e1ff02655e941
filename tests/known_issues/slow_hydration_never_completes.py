"""Views whose hydration outlasts the resume history must become readable under a write load that they sustain.

Steps:
1. Start one compute worker on one core. `--resume-history=10s` only shortens the run: the limit is then the stream hold of
   30 s instead of 60 s. With RESUME_SECONDS=60 the script uses the defaults.
2. Load two tables, sized so that the snapshots of four join views together take 1.5 times that limit.
3. Insert 3,000 rows per second, whose maintenance costs all four views about a tenth of the core. `--control` omits the writes.
4. Create the four views. With RESTART=1, they are created before the writes, and this step restarts the worker instead.

Expected: a strict read of all views returns the right count within 2.5 times the hydration time.
Needs about 2 cores and 2 GiB.
"""

import sys
import time

from harness import log_message
from stress_helpers import IS_CONTROL, PacedWriters, PinnedCluster, get_setting, load_rows, read_cpu_seconds

VIEW_COUNT, ROW_COUNT, RESUME_SECONDS = 4, 100_000, get_setting("RESUME_SECONDS", 10)
HYDRATION_SECONDS, WORKER = 1.5 * max(RESUME_SECONDS, 30), "compute-00"
cluster = PinnedCluster(
    {"compute": [0], "ingest": [1], "frontend": [1], "coordinator": [1]},
    frontend_count=1,
    flags={"compute": ["--replication-factor=1"], "coordinator": [f"--resume-history={RESUME_SECONDS}s"]},
)
connection = cluster.open_connection(socket_timeout=600)
connection.run_query("CREATE TABLE scans (id bigint PRIMARY KEY, dock int, status text)")
connection.run_query("CREATE TABLE rates (id int PRIMARY KEY, dock int, price int)")
load_rows(connection, "scans", "g, g % 100, repeat('s', 100) || (g % 20)", ROW_COUNT)
load_rows(connection, "rates", "-g, 100, g", 5)
load_rows(connection, "rates", "g + 1000000, g % 100, g", 10_000)


def create_view(name, offset):
    connection.run_query(
        f"CREATE MATERIALIZED VIEW {name} AS SELECT status, count(*) AS pair_count, "
        f"sum((scans.id + {offset}) * price % 1009) AS cost FROM scans JOIN rates USING (dock) GROUP BY status"
    )


def build_insert(_, sequence_number):
    first_id = ROW_COUNT + 300 * sequence_number
    return f"INSERT INTO scans SELECT g, 100, repeat('s', 100) || (g % 20) FROM generate_series({first_id}, {first_id + 299}) g"


start_seconds = read_cpu_seconds(cluster, WORKER)
create_view("calibration", 0)
connection.run_query("SELECT count(*) FROM calibration")
rate_count = int(10_000 * HYDRATION_SECONDS / VIEW_COUNT / (read_cpu_seconds(cluster, WORKER) - start_seconds))
connection.run_query("DROP MATERIALIZED VIEW calibration")
load_rows(connection, "rates", "g + 2000000, g % 100, g + 10000", rate_count - 10_000)
names = [f"costs_{index}" for index in range(VIEW_COUNT)]
check_views = " UNION ALL ".join(
    f"SELECT sum(pair_count) - 5 * (SELECT count(*) FROM scans WHERE dock = 100) FROM {name}" for name in names
)
expected_rows = [(str(ROW_COUNT * rate_count // 100),)] * VIEW_COUNT
for index, name in enumerate(names):
    create_view(name, index)
is_restart = get_setting("RESTART", 0)
if is_restart:
    assert connection.run_query(check_views) == expected_rows
writers = PacedWriters(cluster, build_insert, 1, 0 if IS_CONTROL else 10)
if is_restart:
    start_seconds = read_cpu_seconds(cluster, WORKER)
    time.sleep(10)
    assert connection.run_query(check_views) == expected_rows
    log_message(
        f"the views are current and use {(read_cpu_seconds(cluster, WORKER) - start_seconds) / 10:.2f} cores; restarting"
    )
    cluster.kill_nodes(WORKER)
    cluster.start_node(WORKER)
result, deadline = None, time.monotonic() + get_setting("ROUND_COUNT", 2.5) * HYDRATION_SECONDS
while result != expected_rows and time.monotonic() < deadline:
    result, worker_log = cluster.try_query(check_views, timeout=10), cluster.read_log(WORKER)
    log_message(
        f"hydrations: {worker_log.count('hydrated the view')}, rebuilds: {worker_log.count('rebuilding the view')}, "
        f"writes: {writers.commit_count}, read: {str(result)[:120]}"
    )
assert result == expected_rows or "rebuilding the view" in cluster.read_log(WORKER), "the core was too busy to hydrate"
sys.exit(0 if result == expected_rows else 1)
