"""An overloaded view must slow the writers of its input, so that it stays readable.

Steps: a writer updates a table as fast as it can, until a join of it has 120 s of CPU time to spend on those updates.
With --control it writes once.
Expected: a read of the view that starts after the last write returns within 4 s.
"""

from harness import Cluster, is_error
from operations import IS_CONTROL, report_result
from stress_helpers import measure_cpu_seconds

cluster = Cluster(frontend_count=1)
connection = cluster.open_connection(socket_timeout=60)
connection.run_query("CREATE TABLE scans (id int PRIMARY KEY, dock int, weight int)")
connection.run_query("CREATE TABLE rates (id int PRIMARY KEY, dock int)")
connection.run_query("INSERT INTO scans SELECT id, id % 10, 0 FROM generate_series(1, 1000) id")
connection.run_query("INSERT INTO rates SELECT id, id % 10 FROM generate_series(1, 20000) id")
query = "SELECT sum((scans.id + weight) * rates.id % 1009) FROM scans JOIN rates USING (dock)"
connection.run_query(f"CREATE MATERIALIZED VIEW costs AS {query}")
connection.run_query("TABLE costs")
UPDATE = "UPDATE scans SET weight = weight + 1"
step_seconds = measure_cpu_seconds(cluster, "compute-00", connection, UPDATE, "TABLE costs")
for _ in range(1 if IS_CONTROL else int(120 / step_seconds)):
    connection.run_query(UPDATE)
result = cluster.try_query("TABLE costs", timeout=4)
assert not is_error(result) or result.state == "57014", result
report_result(is_error(result), f"the read gives {result}")
