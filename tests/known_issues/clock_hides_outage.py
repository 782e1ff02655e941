"""The coordinators restart with wall clocks that continue where they stopped, as after a restore of whole machines.

D36: a write commits long after its deadline. W84: a resume from a time that a rollback has lost is accepted.
With --control the coordinators restart with --min-timestamp at the true time.
"""

import sys
import tempfile
import time

from harness import is_error, wait_until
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


def copy_all_directories(source_suffix, target_suffix):
    for directory in map(cluster.get_data_directory, cluster.names):
        cluster.copy_directory(directory + source_suffix, directory + target_suffix)


def check_resume(connection):
    cluster.kill_nodes(*cluster.names)
    copied_at = time.time()
    copy_all_directories("", ".old")
    cluster.start_nodes(*cluster.names)
    connection = cluster.connect_with_retry()
    connection.run_query("UPDATE loads SET status = 'loaded'")
    time.sleep(5)
    lost_timestamp = fetch_timestamp(connection)
    cluster.kill_nodes(*cluster.names)
    copy_all_directories(".old", "")
    start_coordinators(copied_at)
    cluster.start_nodes(*(name for name in cluster.names if not name.startswith("coordinator")))
    connection = cluster.connect_with_retry()
    assert wait_until(lambda: fetch_timestamp(connection) > lost_timestamp, 60)
    connection.run_query("UPDATE loads SET status = 'cancelled'")
    times = f"AS OF {lost_timestamp} UP TO {fetch_timestamp(connection) + 1}"
    result = connection.try_query(f"SUBSCRIBE loads WITH (SNAPSHOT = false) {times}")
    report_result(not is_error(result), f"the resume gave {result}")


with tempfile.NamedTemporaryFile("w") as offset_file:
    cluster = OperatedCluster(frontend_count=1, flags={"coordinator": [f"--clock-offset-file={offset_file.name}"]})
    first_connection = cluster.open_connection()
    first_connection.run_query("CREATE TABLE loads (id int, status text); INSERT INTO loads VALUES (1, 'planned')")
    (check_resume if "W84" in sys.argv else check_write_deadline)(first_connection)
