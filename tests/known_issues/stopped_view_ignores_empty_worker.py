"""A view that the total memory limit has stopped must move to an empty worker of its cluster.

Steps: two workers each have one view of 60% of --total-view-memory-limit-bytes. One worker is down until its view has been
placed on the other, where it does not fit, and then returns. With `--control` the limit fits both views.
`--long` waits for 120 s instead of 30 s, and `--large` multiplies all sizes by 40.
Expected: both views are readable again, and all nodes are ready.
"""

import sys
import time

from harness import is_error, log_message, wait_until
from operations import IS_CONTROL, OperatedCluster, report_result

TIMEOUT_SECONDS = 120 if "--long" in sys.argv else 30
SCALE = 40 if "--large" in sys.argv else 1
limit_flag = f"--total-view-memory-limit-bytes={SCALE * (60_000_000 if IS_CONTROL else 18_000_000)}"
flags = {"coordinator": ["--log-replicas=1"], "compute": ["--replication-factor=1", limit_flag]}
cluster = OperatedCluster(ingest_count=1, frontend_count=1, compute_clusters=("main", "main"), flags=flags)
connection = cluster.open_connection(socket_timeout=60)
connection.run_query("CREATE TABLE scans (id int PRIMARY KEY, label text)")
connection.run_query("INSERT INTO scans SELECT i, repeat(md5(i::text), 8) FROM generate_series(1, 38000) i")
for function in ("lower", "upper"):
    query = f"SELECT id, repeat({function}(label), {SCALE}) FROM scans"
    connection.run_query(f"CREATE MATERIALIZED VIEW {function}_labels AS {query}")


def read_views():
    return cluster.try_query("SELECT (SELECT count(*) FROM lower_labels), (SELECT count(*) FROM upper_labels)")


assert wait_until(lambda: not is_error(read_views()), 20), read_views()
cluster.kill_nodes("compute-00")
assert wait_until(lambda: not is_error(result := read_views()) or result.state == "53200", 60), read_views()
cluster.start_node("compute-00")
time.sleep(10)
wait_until(lambda: not is_error(read_views()) and not cluster.list_unready_nodes(), TIMEOUT_SECONDS)
log_message([line for line in cluster.run_tool("status")[1].splitlines() if "compute" in line])
result, unready_nodes = read_views(), cluster.list_unready_nodes()
report_result(is_error(result) or unready_nodes, f"the views give {result}; unready nodes: {unready_nodes}")
