"""C640: a transaction above --write-buffer-bytes gets 40001 from a prepared one whose filter matches none of its rows.

Both use several logs. The reader stays prepared because the worker of one of them is paused. That lasts until the
deadline of its attempt, so the script repeats the steps. Control: the transaction fits the buffer.
"""

import time

from answer_helpers import IS_CONTROL, exit_with_verdict
from disk_helpers import start_thread
from harness import Cluster, is_error, log_message

flags = {"coordinator": ["--log-replicas=1", "--node-timeout=60s"], "frontend": ["--write-buffer-bytes=100000"]}
cluster = Cluster(frontend_count=1, flags=flags)
reader, loader = cluster.open_connection(), cluster.open_connection()
loader.run_query("CREATE TABLE scans (id int PRIMARY KEY, note text) PARTITION BY HASH (id) PARTITIONS 1")
loader.run_query("CREATE TABLE reports (id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 8")
loader.run_query("TABLE scans; TABLE reports")
# The large transaction must not need the paused worker, or its prepares would follow the reader's commit.
cluster.pause_nodes("ingest-02")
key = next(
    key for key in range(-100, 0) if not is_error(cluster.try_query(f"INSERT INTO reports VALUES ({key})", 0, 1))
)
cluster.resume_nodes("ingest-02")
for attempt in range(10):
    ids = f"{attempt * 100} + generate_series(1, 100)"
    reader.run_query(f"BEGIN; SELECT FROM scans WHERE note = 'absent'; INSERT INTO reports SELECT {ids}")
    note = f"repeat('x', {1 if IS_CONTROL else 2000})"
    loader.run_query(f"BEGIN; INSERT INTO scans SELECT {ids}, {note}")
    loader.run_query(f"INSERT INTO reports VALUES ({key}) ON CONFLICT DO NOTHING")
    cluster.pause_nodes("ingest-02")
    threads, results = [start_thread(reader.try_query, "COMMIT")], []
    time.sleep(0.3)
    threads.append(start_thread(lambda results=results: results.append(loader.try_query("COMMIT"))))
    threads[-1].join(1.2)
    cluster.resume_nodes("ingest-02")
    for thread in threads:
        thread.join()
    log_message(f"commit {attempt} gives {results[0]}")
    if is_error(results[0]):
        exit_with_verdict([f"the commit gives {results[0]}"])
exit_with_verdict([])
