"""C854: a new snapshot of all tables, as at the upgrade from 86331099, stalls a source whose unchanged rows do not fit twice.

Control: there is no new snapshot.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import wait_until
from upstream import Upstream

TABLE_COUNT = 8
flags = {"coordinator": ["--log-replicas=1", "--default-history=2s"], "ingest": [f"--memory-limit-bytes={256 << 20}"]}
upstream, cluster = Upstream(), start_small_cluster(flags=flags)
session, observer = cluster.open_connection(real_time_recency="on"), cluster.open_connection()
for index in range(TABLE_COUNT):
    upstream.session.run_query(f"CREATE TABLE notes_{index} (id int PRIMARY KEY, body text)")
upstream.create_source(session)
for index in range(TABLE_COUNT):
    upstream.session.run_query(f"INSERT INTO notes_{index} SELECT generate_series(1, 1000), repeat('x', 10000)")
    assert session.run_query(f"SELECT count(*) FROM notes_{index}") == [("1000",)]
if not IS_CONTROL:
    session.run_query("ALTER SOURCE feed REFRESH")
errors = wait_until(lambda: observer.run_query("SELECT error FROM tidemark.sources WHERE status = 'stalled'"), 60)
exit_with_verdict([f"the source has stalled with {errors}"] if errors else [])
