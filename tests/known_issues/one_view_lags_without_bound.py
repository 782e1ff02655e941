"""A single overloaded view must skip its backlog, so that it stays readable.

Steps: one write gives the view 10^11 rows to generate, and the next one deletes its input. Recomputing the view is then
free. With --control the first write is cheap.
Expected: a read of the view that starts after the last write returns within 4 s.
"""

from harness import Cluster, is_error
from operations import IS_CONTROL, report_result

cluster = Cluster(frontend_count=1)
connection = cluster.open_connection(socket_timeout=60)
connection.run_query("CREATE TABLE scans (cost int)")
query = "SELECT cost, step FROM scans, generate_series(0, cost) step WHERE step = cost"
connection.run_query(f"CREATE MATERIALIZED VIEW costs AS {query}")
connection.run_query("TABLE costs")
connection.run_query(f"INSERT INTO scans SELECT {0 if IS_CONTROL else 1000000} - n FROM generate_series(1, 100000) n")
connection.run_query("DELETE FROM scans")
result = cluster.try_query("TABLE costs", timeout=4)
assert not is_error(result) or result.state == "57014", result
report_result(is_error(result), f"the read gives {result}")
