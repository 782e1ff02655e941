"""C1362: no snapshot succeeds while one rewrite of a table follows the other without a pause.

Control: the transactions delete the rows instead. Expected: the source runs.
"""

import threading

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import wait_until
from upstream import PORT, Upstream

MAX_FAILURE_COUNT = 4

upstream, cluster = Upstream(), start_small_cluster()
session = cluster.open_connection()
upstream.session.run_query("CREATE TABLE loads (id int PRIMARY KEY); CREATE PUBLICATION feed FOR TABLE loads")
statement = "DELETE FROM loads" if IS_CONTROL else "TRUNCATE loads"
loop = f"DO $$ BEGIN LOOP {statement}; PERFORM pg_sleep(0.2); COMMIT; END LOOP; END $$"
# One session always waits for the lock of another.
for _ in range(3):
    threading.Thread(target=upstream.try_connect().try_query, args=(loop,), daemon=True).start()
options = f"HOST '{upstream.host}', PORT {PORT}, USER 'postgres', DATABASE 'postgres', SSL MODE 'disable'"
session.run_query(f"CREATE CONNECTION feed TO POSTGRES ({options})")
session.run_query("CREATE SOURCE feed FROM POSTGRES CONNECTION feed (PUBLICATION 'feed') FOR ALL TABLES")


def find_outcome():
    [(offset, error)] = session.run_query('SELECT "offset", error FROM tidemark.sources')
    failure_count = cluster.read_log("frontend-00").count("a source has failed")
    return (offset, error) if offset or failure_count >= MAX_FAILURE_COUNT else None


offset, error = wait_until(find_outcome, 60)
exit_with_verdict([] if offset else [f"{MAX_FAILURE_COUNT} snapshots have failed: {error}"])
