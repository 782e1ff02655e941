"""W1371: a source that is the synchronous standby commits half of a transaction that writes a table and renames the object of a `regclass`.

Control: `synchronous_standby_names` is empty.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import wait_until
from upstream import Upstream

cluster, upstream = start_small_cluster(), Upstream()
session = cluster.open_connection()
upstream.session.run_query(
    """CREATE VIEW open AS SELECT; CREATE TABLE gates (state regclass); INSERT INTO gates VALUES ('open');
    CREATE TABLE docks (id int PRIMARY KEY)"""
)
upstream.create_source(session)
for table in ["docks", "gates"]:
    session.run_query(f"ALTER TABLE {table} SET (RETAIN HISTORY FOR '1h')")
start_timestamp = session.run_query("SELECT mz_now() FROM gates")[0][0]
if not IS_CONTROL:
    upstream.session.run_query("ALTER SYSTEM SET synchronous_standby_names = '*'")
    upstream.session.run_query("SELECT pg_reload_conf()")
    state_query = "SELECT sync_state FROM pg_stat_replication WHERE flush_lsn IS NOT NULL"
    assert wait_until(lambda: upstream.session.run_query(state_query) == [("sync",)], 60)
upstream.session.run_query("INSERT INTO docks VALUES (1); ALTER VIEW open RENAME TO free")
assert wait_until(lambda: session.run_query("SELECT state::text FROM docks, gates") == [("public.free",)], 60)
end_timestamp = int(session.run_query("SELECT mz_now() FROM docks, gates")[0][0]) + 1
changes = session.run_query(
    f"SUBSCRIBE (SELECT state::text FROM docks, gates) AS OF {start_timestamp} UP TO {end_timestamp}"
)
exit_with_verdict(
    [
        f"at {timestamp} the new row exists beside the old name"
        for timestamp, diff, label in changes
        if (diff, label) == ("1", "public.open")
    ]
)
