"""C1389: an upstream commit never ends if it creates a table, and writes and analyzes a partitioned one, and the source is the only standby.

Control: the transaction has no `ANALYZE`.
"""

import threading

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import log_message, wait_until
from upstream import PORT, Upstream

cluster, upstream = start_small_cluster(), Upstream()
session = cluster.open_connection()
upstream.session.run_query(
    "CREATE TABLE loads (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE all_loads PARTITION OF loads DEFAULT; "
    "CREATE PUBLICATION feed FOR TABLE loads WITH (publish_via_partition_root)"
)
options = f"HOST '{upstream.host}', PORT {PORT}, USER 'postgres', DATABASE 'postgres', SSL MODE 'disable'"
session.run_query(f"CREATE CONNECTION feed TO POSTGRES ({options})")
session.run_query("CREATE SOURCE feed FROM POSTGRES CONNECTION feed (PUBLICATION 'feed') FOR ALL TABLES")
assert wait_until(lambda: session.run_query("SELECT status FROM tidemark.sources") == [("running",)])
upstream.session.run_query("ALTER SYSTEM SET synchronous_standby_names = '*'")
upstream.session.run_query("SELECT pg_reload_conf()")
state_query = "SELECT sync_state FROM pg_stat_replication WHERE flush_lsn IS NOT NULL"
assert wait_until(lambda: upstream.session.run_query(state_query) == [("sync",)])
sql = "BEGIN; CREATE TEMP TABLE staging AS SELECT 1 AS id; INSERT INTO loads SELECT id FROM staging; " + (
    "COMMIT" if IS_CONTROL else "ANALYZE loads; COMMIT"
)
writer = threading.Thread(target=upstream.try_connect().try_query, args=(sql,), daemon=True)
writer.start()
writer.join(15)
log_message(session.run_query("SELECT status, error FROM tidemark.sources"), session.run_query("SELECT * FROM loads"))
exit_with_verdict(["the upstream's commit has not ended after 15 s"] if writer.is_alive() else [])
