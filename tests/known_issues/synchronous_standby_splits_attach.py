"""W1364: a source that is the synchronous standby commits half of a transaction that attaches a partition and writes its root.

The transaction replaces the rows of the old partition with those of a new one. Control: `synchronous_standby_names` is empty.
"""

import atexit
import subprocess
import tempfile
import time

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import log_message, wait_until
from upstream import BIN_DIRECTORY, PORT, Upstream

cluster, upstream = start_small_cluster(), Upstream()
session = cluster.open_connection()
upstream.session.run_query(
    """CREATE TABLE rates (version int, lane int, PRIMARY KEY (version, lane)) PARTITION BY LIST (version);
    CREATE TABLE rates_1 PARTITION OF rates FOR VALUES IN (1); INSERT INTO rates SELECT 1, generate_series(1, 10);
    CREATE TABLE rates_2 (LIKE rates INCLUDING ALL); INSERT INTO rates_2 SELECT 2, generate_series(1, 10);
    CREATE PUBLICATION feed FOR TABLE rates WITH (publish_via_partition_root)"""
)
options = f"HOST '{upstream.host}', PORT {PORT}, USER 'postgres', DATABASE 'postgres', SSL MODE 'disable'"
session.run_query(f"CREATE CONNECTION feed TO POSTGRES ({options})")
session.run_query("CREATE SOURCE feed FROM POSTGRES CONNECTION feed (PUBLICATION 'feed') FOR ALL TABLES")
session.run_query("ALTER TABLE rates SET (RETAIN HISTORY FOR '1h')")
start_timestamp = session.run_query("SELECT mz_now() FROM rates")[0][0]
# The guide asks for another standby.
standby = subprocess.Popen(
    [f"{BIN_DIRECTORY}/pg_receivewal", "--synchronous", "-D", tempfile.mkdtemp(dir=cluster.directory)]
    + ["-h", upstream.host, "-p", str(PORT), "-U", "postgres"]
)
atexit.register(standby.kill)
assert wait_until(lambda: upstream.session.run_query("SELECT count(*) FROM pg_stat_replication") == [("2",)], 10)
if not IS_CONTROL:
    upstream.session.run_query("ALTER SYSTEM SET synchronous_standby_names = '*'")
    upstream.session.run_query("SELECT pg_reload_conf()")
time.sleep(2)
upstream.session.run_query(
    "ALTER TABLE rates ATTACH PARTITION rates_2 FOR VALUES IN (2); DELETE FROM rates WHERE version = 1"
)
assert wait_until(lambda: session.run_query("SELECT count(*) FROM rates WHERE version = 2") == [("10",)], 30)
end_timestamp = int(session.run_query("SELECT mz_now() FROM rates")[0][0]) + 1
changes = session.run_query(f"SUBSCRIBE (SELECT count(*) FROM rates) AS OF {start_timestamp} UP TO {end_timestamp}")
log_message("the changes of the row count are", changes)
exit_with_verdict(
    [
        f"at {timestamp} the table has {count} rows; upstream it always had 10"
        for timestamp, diff, count in changes
        if diff == "1" and count != "10"
    ]
)
