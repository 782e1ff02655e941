"""K30: stalled subscribers keep their unfetched snapshots, until the query of another session gets 53200.

Control: the subscribers close their cursors.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import is_error

cluster = start_small_cluster(flags={"coordinator": ["--log-replicas=1"], "frontend": ["--max-memory-bytes=32000000"]})
session = cluster.open_connection()
session.run_query("CREATE TABLE docks (id int PRIMARY KEY, note text)")
session.run_query("INSERT INTO docks SELECT id, repeat(md5(id::text), 10) FROM generate_series(1, 2000) id")
subscribers = [cluster.open_connection() for _ in range(100)]
for subscriber in subscribers:
    subscriber.try_query(f"BEGIN; DECLARE c CURSOR FOR SUBSCRIBE docks; FETCH 1 c{'; COMMIT' * IS_CONTROL}")
result = session.try_query("SELECT max(r) FROM (SELECT rank() OVER (ORDER BY repeat(note, 5)) AS r FROM docks) ranks")
exit_with_verdict([f"the query gives {result}"] if is_error(result) else [])
