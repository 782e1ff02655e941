"""A replay must restore a time at which its temporal view does not fail, also between two intervals in which it does.

Its temporal filter reads an aggregate.
Steps: while the compute worker is down, the view's input exceeds `--view-memory-limit-bytes` twice for `FAILURE_SECONDS`,
with a short recovery in between. The restarted worker replays these times. `--control` omits the second failure.
Expected: the time of the recovery is readable.
"""

import sys
import time

from answer_helpers import exit_with_verdict
from harness import Cluster, wait_until

FAILURE_SECONDS = 3
cluster = Cluster(
    ingest_count=1,
    frontend_count=1,
    flags={
        "coordinator": ["--log-replicas=1"],
        "compute": ["--rebuild-lookback=100ms", "--view-memory-limit-bytes=2000000"],
    },
)
connection = cluster.open_connection(socket_timeout=30)


def exceed_memory_limit():
    """Returns the timestamp at which the view is within its limit again."""
    connection.run_query("INSERT INTO notes SELECT id, rpad(id::text, 2000, 'x') FROM generate_series(10, 2000) id")
    time.sleep(FAILURE_SECONDS)
    connection.run_query("DELETE FROM notes WHERE id >= 10")
    return connection.run_query("SHOW last_commit_timestamp")[0][0]


connection.run_query("CREATE TABLE notes (id int PRIMARY KEY, body text)")
connection.run_query("INSERT INTO notes VALUES (1, 'first')")
connection.run_query(
    "CREATE MATERIALIZED VIEW bodies WITH (RETAIN HISTORY FOR '1h') AS SELECT count(DISTINCT body) FROM notes "
    "HAVING mz_now() > count(*)"
)
assert connection.run_query("SELECT * FROM bodies") == [("1",)]
cluster.kill_nodes("compute-00")
recovery_timestamp = last_timestamp = exceed_memory_limit()
if "--control" not in sys.argv:
    last_timestamp = exceed_memory_limit()
time.sleep(1)
cluster.start_nodes("compute-00")
archive_query = f"SELECT 1 FROM tidemark.archives WHERE name = 'bodies' AND upper > {last_timestamp}"
assert wait_until(lambda: connection.run_query(archive_query), timeout=60), "the replay did not end within 60 s"
assert connection.run_query(f"SELECT * FROM bodies AS OF {last_timestamp}") == [("1",)]
result = connection.try_query(f"SELECT * FROM bodies AS OF {recovery_timestamp}")
exit_with_verdict([] if result == [("1",)] else [f"the read at the recovery returned {result}"])
