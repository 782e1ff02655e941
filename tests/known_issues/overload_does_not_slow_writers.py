"""An overloaded view must slow the writers of its input, so that it stays readable.

Steps: for 12 s, a writer updates a table about ten times as fast as a join of it can follow.
With --control it writes at a fortieth of that rate.
Expected: a read of the view that starts after 8 s returns within 4 s.
"""

import threading
import time

from harness import Cluster, is_error
from operations import IS_CONTROL, report_result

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
start_time = time.monotonic()
connection.run_query(UPDATE)
connection.run_query("TABLE costs")
step_seconds = time.monotonic() - start_time
end_time = time.monotonic() + 12


def update_scans():
    while time.monotonic() < end_time:
        connection.run_query(UPDATE)
        time.sleep(step_seconds * (4 if IS_CONTROL else 0.1))


writer = threading.Thread(target=update_scans)
writer.start()
time.sleep(8)
result = cluster.try_query("TABLE costs", timeout=4)
writer.join()
assert not is_error(result) or result.state == "57014", result
report_result(is_error(result), f"the read gives {result}")
