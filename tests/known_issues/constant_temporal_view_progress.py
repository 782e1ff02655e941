"""A subscription to a temporal view without a table receives no progress row until the view's next change.

Steps: create a view of a VALUES list with `WHERE mz_now() < ends_at`, where `ends_at` is years ahead (`--control` keeps the same rows in a
table). Subscribe WITH (PROGRESS) and count the progress rows for 3 s.
Expected: one about every 40 ms.
"""

import sys
import time

from harness import Cluster, SqlError, log_message

cluster = Cluster(frontend_count=1)
connection = cluster.connect_with_retry()
VALUES = "VALUES (1, timestamptz '2090-01-01'), (2, '2091-01-01')"
connection.run_query(
    f"CREATE TABLE contracts (id int PRIMARY KEY, ends_at timestamptz); INSERT INTO contracts {VALUES}"
)
source = "contracts" if "--control" in sys.argv[2:] else f"({VALUES}) v (id, ends_at)"
connection.run_query(f"CREATE MATERIALIZED VIEW current_contracts AS SELECT * FROM {source} WHERE mz_now() < ends_at")
assert len(connection.run_query("SELECT * FROM current_contracts")) == 2
progress_count, deadline = 0, time.monotonic() + 3
try:
    for row in cluster.open_connection(socket_timeout=3).stream_rows(
        "COPY (SUBSCRIBE current_contracts WITH (PROGRESS)) TO STDOUT"
    ):
        progress_count += row[1] == "t"
        if time.monotonic() > deadline:
            break
except SqlError as error:
    log_message(error)
log_message(f"{progress_count} progress rows in 3 s")
sys.exit(0 if progress_count >= 10 else 1)
