"""A view that runs within --total-view-memory-limit-bytes must return after a restart of its worker.

Steps: a DISTINCT ON view grows to about 50% of the limit. Its worker restarts (`--control`: it does not).
Expected: the view is readable within 20 s.
"""

import time

from harness import is_error, log_message, wait_until
from operations import IS_CONTROL, OperatedCluster, report_result

compute_flags = ["--replication-factor=1", "--total-view-memory-limit-bytes=100000000"]
flags = {"coordinator": ["--log-replicas=1"], "compute": compute_flags}
cluster = OperatedCluster(ingest_count=1, frontend_count=1, flags=flags)
connection = cluster.open_connection(socket_timeout=60)
connection.run_query("CREATE TABLE scans (id int PRIMARY KEY, dock int, label text)")
connection.run_query("CREATE MATERIALIZED VIEW first_scans AS SELECT DISTINCT ON (dock) * FROM scans ORDER BY dock, id")
for start in range(0, 110_000, 1000):
    series = f"generate_series({start}, {start + 999})"
    connection.run_query(f"INSERT INTO scans SELECT i, i % 1000, repeat(md5(i::text), 8) FROM {series} i")
time.sleep(4)
assert connection.run_query("SELECT count(*) FROM first_scans") == [("1000",)]
log_message("state_bytes:", connection.run_query("SELECT state_bytes FROM tidemark.view_statistics"))
if not IS_CONTROL:
    cluster.kill_nodes("compute-00")
    cluster.start_node("compute-00")
wait_until(lambda: not is_error(cluster.try_query("SELECT count(*) FROM first_scans")), 20)
result = cluster.try_query("SELECT count(*) FROM first_scans", timeout=10)
report_result(is_error(result), f"the view gives {result}")
