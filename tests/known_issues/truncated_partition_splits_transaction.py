"""W1365: a source commits half of a transaction that truncates one partition and inserts into another one of the same table.

Control: the transaction has DELETE instead of TRUNCATE. A periodic check of the catalog can hide the bug, so there are five rounds.
"""

import time

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import wait_until
from upstream import PORT, Upstream

cluster, upstream = start_small_cluster(), Upstream()
session = cluster.open_connection()
upstream.session.run_query(
    """CREATE TABLE rates (version int, lane int, PRIMARY KEY (version, lane)) PARTITION BY LIST (version);
    CREATE TABLE rates_0 PARTITION OF rates FOR VALUES IN (0); CREATE TABLE rates_1 PARTITION OF rates FOR VALUES IN (1);
    INSERT INTO rates SELECT 0, generate_series(1, 10);
    CREATE PUBLICATION feed FOR TABLE rates WITH (publish_via_partition_root)"""
)
options = f"HOST '{upstream.host}', PORT {PORT}, USER 'postgres', DATABASE 'postgres', SSL MODE 'disable'"
session.run_query(f"CREATE CONNECTION feed TO POSTGRES ({options})")
session.run_query("CREATE SOURCE feed FROM POSTGRES CONNECTION feed (PUBLICATION 'feed') FOR ALL TABLES")
session.run_query("ALTER TABLE rates SET (RETAIN HISTORY FOR '1h')")
start_timestamp = session.run_query("SELECT mz_now() FROM rates")[0][0]
for round_index in range(5):
    old, new = round_index % 2, 1 - round_index % 2
    # The first change of a partition in each stream causes a check.
    upstream.session.run_query(f"INSERT INTO rates VALUES ({new}, 0); DELETE FROM rates WHERE version = {new}")
    time.sleep(0.3 + 0.15 * round_index)
    removal = f"{'DELETE FROM' if IS_CONTROL else 'TRUNCATE'} rates_{old}"
    upstream.session.run_query(f"{removal}; INSERT INTO rates SELECT {new}, generate_series(1, 10)")
    assert wait_until(lambda new=new: session.run_query("SELECT DISTINCT version FROM rates") == [(str(new),)], 10)
end_timestamp = int(session.run_query("SELECT mz_now() FROM rates")[0][0]) + 1
changes = session.run_query(f"SUBSCRIBE (SELECT count(*) FROM rates) AS OF {start_timestamp} UP TO {end_timestamp}")
exit_with_verdict(
    [
        f"at {timestamp} the table has {count} rows; upstream it always had 10"
        for timestamp, diff, count in changes
        if diff == "1" and count != "10"
    ]
)
