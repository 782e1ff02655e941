"""K17: no write commits with two of three coordinators if one of them restarted right after the third died.

Control: the third returns too.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import is_error, wait_until

cluster = start_small_cluster()
cluster.open_connection().run_query("CREATE TABLE scans (id int); INSERT INTO scans VALUES (1)")
cluster.kill_nodes("coordinator-01", "coordinator-02")
cluster.start_nodes("coordinator-01", *["coordinator-02"] * IS_CONTROL)
can_write = wait_until(lambda: not is_error(cluster.try_query("INSERT INTO scans VALUES (2)")), 10)
exit_with_verdict([] if can_write else [f"no write commits; {cluster.fetch_http('coordinator-01', '/readyz')}"])
