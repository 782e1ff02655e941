"""A DELETE by mz_now() that keeps failing its clock check (K26) renews its reservation, and so stops the table's feed.

The optional second argument is the feed's statement timeout in seconds. --control deletes by now().
"""

import sys
import time

from core_helpers import IS_CONTROL, open_session
from extended_client import Session
from harness import Cluster, SqlError, is_error, log_message

timeout_seconds = int(sys.argv[2]) if sys.argv[2:] and sys.argv[2].isdigit() else 10
cluster = Cluster()
feed, cleaner = (
    Session((cluster.host, cluster.ports["frontend-00"] + 3), 90, statement_timeout=timeout_seconds * 1000),
    open_session(cluster, 1),
)
feed.run_query(
    "CREATE TABLE scans (id int PRIMARY KEY, expires_at timestamptz);"
    "INSERT INTO scans SELECT i, now() + i * interval '2 ms' FROM generate_series(1, 40000) i"
)
cleaner.send_message(b"Q", f"DELETE FROM scans WHERE {'now()' if IS_CONTROL else 'mz_now()'} > expires_at\0".encode())
time.sleep(2)
start_time = time.monotonic()
try:
    result = feed.copy_from_text("COPY scans FROM STDIN WITH (CHANGES)", "U\t50000\t2090-01-01 00:00Z\n")
except SqlError as error:
    result = error
log_message(f"the COPY of one new row ended after {time.monotonic() - start_time:.2f} s:", result)
sys.exit(int(is_error(result)))
