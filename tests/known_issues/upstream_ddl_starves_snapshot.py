"""C1032: no table of a source advances while the upstream steadily creates tables, if one table has a `regtype` column.

Control: that column has the type `text`.
"""

import time

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import log_message, wait_until
from upstream import Upstream

upstream, cluster = Upstream(), start_small_cluster()
session = cluster.open_connection()
upstream.session.run_query(f"""
    CREATE TABLE orders (id serial PRIMARY KEY); INSERT INTO orders DEFAULT VALUES;
    CREATE TABLE fields (id int PRIMARY KEY, field_type {"text" if IS_CONTROL else "regtype"});
    INSERT INTO fields VALUES (1, 'integer')""")
upstream.create_source(session)
QUERY = "SELECT count(*) FROM orders"
assert wait_until(lambda: session.try_query(QUERY) == [("1",)]), "the first snapshot is missing"


def run_load(seconds):
    """Commits an order and replaces a temporary table about 100 times per second. Returns the source's row count."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        upstream.session.run_query(
            "DROP TABLE IF EXISTS cart; CREATE TEMP TABLE cart (id int); INSERT INTO orders DEFAULT VALUES"
        )
        time.sleep(0.01)
    return session.run_query(QUERY)


first_count, last_count = run_load(4), run_load(15)
log_message(session.run_query("SELECT status, error FROM tidemark.sources"))
log_message(cluster.list_metrics("frontend-00", "source_table_snapshots_total"))
violation = f"the source has had {last_count} orders for 15 s, and the upstream has {upstream.session.run_query(QUERY)}"
exit_with_verdict([violation] if first_count == last_count else [])
