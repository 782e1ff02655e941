"""An import that skips one malformed value in a savepoint fails beside unrelated DDL. With --control no value is malformed."""

import threading
import time

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import is_error, log_message

ROW_COUNT, DDL_INTERVAL_SECONDS = 500_000, 0.2
cluster = start_small_cluster()
importer, operator = cluster.open_connection(socket_timeout=60), cluster.open_connection(socket_timeout=60)
operator.run_query("CREATE TABLE scans (id int PRIMARY KEY, note text); CREATE SCHEMA reports")
stop_event = threading.Event()


def run_unrelated_ddl():
    while not stop_event.is_set():
        for sql in ("CREATE VIEW reports.draft AS SELECT 1", "DROP VIEW reports.draft"):
            operator.run_query(sql)
            time.sleep(DDL_INTERVAL_SECONDS)


thread = threading.Thread(target=run_unrelated_ddl, daemon=True)
thread.start()
for attempt in range(8):
    importer.run_query(f"BEGIN; INSERT INTO scans SELECT id, md5(id::text) FROM generate_series(1, {ROW_COUNT}) id")
    importer.try_query(f"SAVEPOINT attempt; INSERT INTO scans VALUES ('{0 if IS_CONTROL else 'n/a'}')")
    importer.run_query("ROLLBACK TO attempt")
    start_time = time.monotonic()
    result = importer.try_query("COMMIT")
    log_message(f"commit {attempt} took {time.monotonic() - start_time:.2f} s: {result}")
    if not is_error(result):
        break
stop_event.set()
thread.join()
exit_with_verdict([f"all 8 attempts failed: {result}"] if is_error(result) else [])
