"""Open transactions must survive the rebuild of a view that they read.

Steps: the snapshot of a view takes a fraction of a second. Transactions at different times, which together need 40 s of
CPU time, outlast the default history. The view's worker restarts, and all of them read it. With --control there are two.
Expected: no read fails.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, is_error, wait_until
from operations import IS_CONTROL, report_result
from stress_helpers import measure_cpu_seconds

flags = {"coordinator": ["--default-history=1s"], "compute": ["--rebuild-lookback=0s"]}
cluster = Cluster(frontend_count=1, flags=flags)
connection = cluster.open_connection(socket_timeout=60)
connection.run_query("CREATE TABLE scans (id int PRIMARY KEY, dock int)")
connection.run_query("INSERT INTO scans SELECT id, id % 4 FROM generate_series(1, 3600) id")
query = "SELECT sum(a.id * b.id % 1009) FROM scans a JOIN scans b USING (dock)"
statements = f"CREATE MATERIALIZED VIEW pairs AS {query}", "TABLE pairs"
snapshot_seconds = measure_cpu_seconds(cluster, "compute-00", connection, *statements)
transaction_count = 2 if IS_CONTROL else min(400, 4 + int(40 / snapshot_seconds))
transactions = [cluster.open_connection(socket_timeout=120) for _ in range(transaction_count)]
for transaction in transactions:
    transaction.run_query("SET idle_in_transaction_session_timeout = 0")
    transaction.run_query("BEGIN; SELECT count(*) FROM scans")
    time.sleep(0.03)
time.sleep(3)
cluster.kill_nodes("compute-00")
cluster.start_node("compute-00")
assert wait_until(lambda: not is_error(connection.try_query("TABLE pairs")), 60)
with ThreadPoolExecutor(transaction_count) as executor:
    results = list(executor.map(lambda transaction: transaction.try_query("TABLE pairs"), transactions))
states = [result.state for result in results if is_error(result)]
assert set(states) <= {"72000"}, states
report_result(states, f"{len(states)} of {transaction_count} transactions got {sorted(set(states))}")
