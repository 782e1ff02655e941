"""Every progress row but the first must be a resume point, also on a frontend that cannot reach a new coordinator leader.

Steps:
1. A view with a temporal filter and `RETAIN HISTORY` gains one row every 100 ms. Each of 3 frontends has one subscriber,
   and one client that repeats a strict read.
2. The coordinator leader is killed and restarted at once. For the next 3 s the link between frontend N and
   coordinator N is down, so each frontend reaches a majority. `--control` leaves the links up.
3. The script resumes from each progress row that follows a change. It repeats steps 2 and 3 up to 12 times.

Expected: no resume gives 72000.
"""

import sys
import threading
import time

from harness import Cluster, is_error, log_message

FRONTEND_COUNT, RESTART_COUNT = 3, 12
cluster = Cluster(frontend_count=FRONTEND_COUNT, use_proxies=True)
connection = cluster.open_connection(socket_timeout=30)
connection.run_query("CREATE TABLE shipments (id int PRIMARY KEY, due_ms bigint)")
connection.run_query(
    "CREATE MATERIALIZED VIEW late WITH (RETAIN HISTORY FOR '24h') AS SELECT id FROM shipments WHERE mz_now() >= due_ms"
)
connection.run_query("INSERT INTO shipments SELECT i, mz_now() + 100 * i FROM generate_series(1, 2000) i")
progress_rows = []


def run_subscriber(index):
    follows_change = False
    for row in cluster.open_connection(index, socket_timeout=60).stream_rows(
        "COPY (SUBSCRIBE late WITH (PROGRESS)) TO STDOUT"
    ):
        if row[1] == "t" and follows_change:
            progress_rows.append((index, int(row[0])))
        follows_change = row[1] == "f"


def run_reader(index):
    reader = cluster.open_connection(index, socket_timeout=60)
    while not is_error(reader.try_query("SELECT mz_now()")):
        time.sleep(0.005)


threading.excepthook = lambda _: None
for index in range(FRONTEND_COUNT):
    for target in (run_subscriber, run_reader):
        threading.Thread(target=target, args=(index,), daemon=True).start()
time.sleep(1)
coordinators, checked_count = cluster.list_nodes("coordinator"), 0
for restart_index in range(RESTART_COUNT):
    leader = cluster.find_coordinator_leader()
    cluster.kill_nodes(leader)
    if "--control" not in sys.argv:
        cluster.set_partition(
            *(
                ([frontend], [coordinator])
                for frontend, coordinator in zip(cluster.list_nodes("frontend"), coordinators)
            )
        )
    cluster.start_nodes(leader)
    time.sleep(3)
    cluster.set_partition()
    connection.run_query("UPDATE shipments SET due_ms = due_ms WHERE id = 2000")
    time.sleep(1)
    unchecked_rows, failures = progress_rows[checked_count:], []
    checked_count += len(unchecked_rows)
    for index, progress in unchecked_rows:
        result = connection.try_query(f"SUBSCRIBE late WITH (SNAPSHOT = false) AS OF {progress - 1} UP TO {progress}")
        if is_error(result) and result.state == "72000":
            failures.append((f"frontend-{index:02}", progress, result))
    if failures:
        log_message(
            f"restart {restart_index + 1}: {len(failures)} progress rows are no resume point, first:", failures[0]
        )
        sys.exit(1)
assert checked_count > 50, f"only {checked_count} progress rows arrived"
log_message(f"all {checked_count} resumes succeeded")
