"""K18: views that are behind get almost no time on a busy core, and backpressure admits more than they can follow.

Processes that spin on the compute worker's core stand for the readers. Control: there are none, and only one row is written.
"""

import atexit
import os
import random
import subprocess
import sys
import threading
import time

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import is_error, log_message

VIEW_COUNT = 4
cluster = start_small_cluster()
session = cluster.open_connection()
session.run_query("CREATE TABLE scans (id int)")
for index in range(VIEW_COUNT):
    query = (
        f"SELECT count(*) FROM scans, generate_series(1, 10000 + id % 2) step WHERE md5((id + step)::text) < '{index}1'"
    )
    session.run_query(f"CREATE MATERIALIZED VIEW total_{index} AS {query}")
    session.run_query(f"TABLE total_{index}")
core = random.choice(list(os.sched_getaffinity(0)))
for thread_id in os.listdir(f"/proc/{cluster.processes['compute-00'].pid}/task"):
    os.sched_setaffinity(int(thread_id), {core})
for _ in range(0 if IS_CONTROL else 2):
    spinner = subprocess.Popen(
        [sys.executable, "-c", "import time\nend = time.time() + 30\nwhile time.time() < end: pass"]
    )
    atexit.register(spinner.kill)
    os.sched_setaffinity(spinner.pid, {core})
commits = []


def write_rows():
    writer = cluster.open_connection()
    while not is_error(writer.try_query(f"INSERT INTO scans SELECT {len(commits)} * 10 + generate_series(1, 10)")):
        commits.append(time.monotonic())


session.run_query("INSERT INTO scans VALUES (0)")
for _ in range(0 if IS_CONTROL else 4):
    threading.Thread(target=write_rows, daemon=True).start()
time.sleep(4)
outcomes = []
for index in range(VIEW_COUNT):
    outcomes.append(cluster.try_query(f"TABLE total_{index}", timeout=2))
    log_message(outcomes[-1], len(commits), "commits;", session.try_query("SELECT * FROM tidemark.throttles"))
timeout_count = sum(is_error(outcome) and outcome.state == "57014" for outcome in outcomes)
exit_with_verdict([f"{timeout_count} of {VIEW_COUNT} reads time out"] if timeout_count > VIEW_COUNT / 2 else [])
