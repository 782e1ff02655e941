"""The coordinators restart with wall clocks that continue where they stopped, as after a restore of whole machines.

D36: a write commits long after its deadline.
With --control the coordinators restart with --min-timestamp at the true time.
"""

import tempfile
import time

from harness import wait_until
from operations import IS_CONTROL, OperatedCluster, report_result


def fetch_timestamp(connection):
    return int(connection.run_query("SELECT mz_now()")[0][0])


def start_coordinators(wall_clock_seconds):
    offset_file.write(str(int((wall_clock_seconds - time.time()) * 1000)))
    offset_file.flush()
    for name in cluster.list_nodes("coordinator"):
        cluster.start_node(name, *([f"--min-timestamp={int(time.time() * 1000)}"] if IS_CONTROL else []))


def check_write_deadline(connection):
    connection.run_query("SET statement_timeout = 2000")
    connection.run_query("BEGIN; INSERT INTO loads VALUES (2, 'planned')")
    cluster.kill_nodes(*cluster.list_nodes("coordinator"))
    stopped_at = time.time()
    error = connection.try_query("COMMIT")
    assert error.state == "40003", error
    workers = ("ingest-00", "ingest-01")
    cluster.kill_nodes(*workers)
    time.sleep(11)
    start_coordinators(stopped_at)
    is_absent = wait_until(lambda: cluster.try_query("SELECT id FROM loads") == [("1",)], 20)
    cluster.start_nodes(*workers)
    connection = cluster.connect_with_retry(socket_timeout=60)
    connection.run_query("UPDATE loads SET status = 'loaded' WHERE id = 1")
    rows = connection.run_query("SELECT id FROM loads")
    report_result(is_absent and len(rows) == 2, f"after the deadline, the table has grown to {len(rows)} rows")


with tempfile.NamedTemporaryFile("w") as offset_file:
    cluster = OperatedCluster(frontend_count=1, flags={"coordinator": [f"--clock-offset-file={offset_file.name}"]})
    first_connection = cluster.open_connection()
    first_connection.run_query("CREATE TABLE loads (id int, status text); INSERT INTO loads VALUES (1, 'planned')")
    check_write_deadline(first_connection)
