"""W730: a source's `regclass` value keeps the name of a temporary table that the upstream has dropped.

Control: the table is not temporary.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from upstream import Upstream

upstream, session = Upstream(), start_small_cluster().open_connection(real_time_recency="on")
upstream.session.run_query("CREATE TABLE audits (id int PRIMARY KEY, relation regclass)")
upstream.create_source(session)
upstream.session.run_query(f"CREATE {'' if IS_CONTROL else 'TEMPORARY'} TABLE imports (id int)")
upstream.session.run_query("INSERT INTO audits VALUES (1, 'imports')")
query = "SELECT relation FROM audits"
assert "imports" in session.run_query(query)[0][0]
upstream.session.run_query("DROP TABLE imports")
actual, expected = session.run_query(query), upstream.session.run_query(query)
exit_with_verdict([] if actual == expected else [f"the source has {actual}, and the upstream {expected}"])
