"""C1034: an upstream `GRANT` on all columns of a table causes a snapshot, which halts the source until an unrelated transaction ends.

Control: the `GRANT` is on the table.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import log_message, wait_until
from upstream import PORT, Upstream

upstream, cluster = Upstream(), start_small_cluster()
session = cluster.open_connection(real_time_recency="on")
upstream.session.run_query("""
    CREATE ROLE analyst; CREATE TABLE jobs (id int);
    CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE customers (id int PRIMARY KEY, name text);
    CREATE PUBLICATION feed FOR TABLE orders, customers WITH (publish_via_partition_root)""")
options = f"HOST '{upstream.host}', PORT {PORT}, USER 'postgres', DATABASE 'postgres', SSL MODE 'disable'"
session.run_query(f"CREATE CONNECTION feed TO POSTGRES ({options})")
session.run_query("CREATE SOURCE feed FROM POSTGRES CONNECTION feed (PUBLICATION 'feed') FOR ALL TABLES")
session.run_query("TABLE orders")
writer = upstream.try_connect()
writer.run_query("BEGIN; INSERT INTO jobs VALUES (1)")
upstream.session.run_query(f"GRANT SELECT {'' if IS_CONTROL else '(id, name)'} ON customers TO analyst")
upstream.session.run_query("INSERT INTO orders VALUES (1)")
session.run_query("SET statement_timeout = '15s'")
result = session.try_query("TABLE orders")
writer.run_query("COMMIT")
assert wait_until(lambda: session.try_query("TABLE orders") == [("1",)]), "the order does not arrive after the commit"
log_message(cluster.list_metrics("frontend-00", "source_table_snapshots_total"))
exit_with_verdict([] if result == [("1",)] else [f"a read of orders gives {result}"])
