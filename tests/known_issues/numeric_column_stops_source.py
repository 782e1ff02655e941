"""C777: a source stops if an upstream integer becomes `numeric`.

Control: it becomes `bigint`.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from upstream import Upstream

upstream, session = Upstream(), start_small_cluster().open_connection(real_time_recency="on")
upstream.session.run_query("CREATE TABLE loads (id int PRIMARY KEY, weight int); INSERT INTO loads VALUES (1, 1)")
upstream.create_source(session)
upstream.session.run_query(f"ALTER TABLE loads ALTER weight TYPE {'bigint' if IS_CONTROL else 'numeric'}")
upstream.session.run_query("UPDATE loads SET weight = 2")
result = session.try_query("SELECT weight FROM loads")
exit_with_verdict([] if result == [("2",)] else [f"the read gives {result}"])
