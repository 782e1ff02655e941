"""C152: pg_stat_activity omits the sessions of a frontend that reaches its peers but not the coordinators.

Control: no link is blocked.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict
from harness import Cluster, wait_until

cluster = Cluster(ingest_count=1, use_proxies=True, flags={"coordinator": ["--log-replicas=1"]})
observer, client = cluster.open_connection(0), cluster.open_connection(1, application_name="client")
LIST_SESSIONS = "SELECT FROM pg_stat_activity WHERE application_name = 'client'"
assert wait_until(lambda: observer.run_query(LIST_SESSIONS))
if not IS_CONTROL:
    cluster.set_partition((["frontend-01"], cluster.list_nodes("coordinator")))
    is_down = "SELECT FROM tidemark.nodes WHERE name = 'frontend-01' AND status = 'down'"
    assert wait_until(lambda: observer.run_query(is_down))
is_listed = wait_until(lambda: observer.run_query(LIST_SESSIONS), 3)
cluster.set_partition()
assert wait_until(lambda: client.try_query("SELECT 1") == [("1",)])
exit_with_verdict([] if is_listed else ["the open session is not listed"])
