"""C852: a large row of a published table that the source does not follow stops the source.

Control: the value has 4 MB.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from upstream import Upstream

flags = {"coordinator": ["--log-replicas=1"], "frontend": [f"--memory-limit-bytes={512 << 20}"]}
upstream, session = Upstream(), start_small_cluster(flags=flags).open_connection(real_time_recency="on")
upstream.session.run_query("CREATE TABLE docks (id int PRIMARY KEY); CREATE TABLE attachments (content bytea)")
upstream.create_source(session, "FOR TABLES (docks)")
byte_count = 4_000_000 if IS_CONTROL else 32_000_000
upstream.session.run_query(f"INSERT INTO attachments VALUES (repeat('x', {byte_count})::bytea)")
upstream.session.run_query("INSERT INTO docks VALUES (1)")
result = session.try_query("TABLE docks")
errors = session.run_query("SELECT error FROM tidemark.sources")
exit_with_verdict([] if result == [("1",)] else [f"the read gives {result}, with {errors}"])
