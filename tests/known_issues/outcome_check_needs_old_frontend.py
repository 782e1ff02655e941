"""N1: the documented check after a lost connection cannot finish while the old frontend is dead and not drained.

Control: the frontend runs.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict
from harness import Cluster, is_error, wait_until

cluster = Cluster(ingest_count=1, flags={"coordinator": ["--log-replicas=1"]})
old_session, new_session = cluster.open_connection(1), cluster.open_connection(0)
[(process_id,)] = old_session.run_query("SELECT pg_backend_pid()")
if not IS_CONTROL:
    cluster.kill_nodes("frontend-01")
# The timeout exceeds --node-timeout and --hold-lease.
termination = f"SELECT pg_terminate_backend({process_id})"
wait_until(lambda: not is_error(new_session.try_query(termination)), 8)
result = new_session.try_query(termination)
exit_with_verdict([f"the termination gives {result}"] if is_error(result) else [])
