"""Disk replacements that do not await /readyz destroy the last copy of an archive.

The first two new disks have no space for history (--history-quota-bytes=1) until the third is replaced. Each replacement
waits until the worker votes in the log. With --control, the new disks have space and each replacement awaits /readyz.
"""

import shutil
import time

from answer_helpers import IS_CONTROL
from harness import log_message, wait_until
from operations import OperatedCluster, report_result

cluster = OperatedCluster(
    frontend_count=1, flags={"coordinator": ["--default-history=1s"], "ingest": ["--checkpoint-bytes=100000"]}
)
connection = cluster.open_connection(socket_timeout=30)
connection.run_query("CREATE TABLE docks (id int PRIMARY KEY, load int); INSERT INTO docks VALUES (1, 0)")
connection.run_query(
    "CREATE MATERIALIZED VIEW total_load WITH (RETAIN HISTORY FOR '1d') AS SELECT sum(load) FROM docks"
)
connection.run_query("TABLE total_load")
expected_sums = {}
for load in range(1, 11):
    connection.run_query(f"UPDATE docks SET load = {load}")
    expected_sums[int(connection.run_query("SHOW last_commit_timestamp")[0][0])] = [(str(load),)]
assert wait_until(
    lambda: (
        connection.run_query(f"SELECT count(*) FROM tidemark.archives WHERE upper > {max(expected_sums) + 1000}")
        == [("3",)]
    ),
    60,
)
time.sleep(1.5)
cluster.kill_nodes("compute-00")
cluster.start_node("compute-00")
cluster.wait_until_ready()


def list_failed_reads():
    results = {timestamp: connection.try_query(f"TABLE total_load AS OF {timestamp}") for timestamp in expected_sums}
    return [result for timestamp, result in results.items() if result != expected_sums[timestamp]]


def replace_disk(name, *flags):
    cluster.kill_nodes(name)
    shutil.rmtree(cluster.get_data_directory(name))
    cluster.start_node(name, *flags)
    assert wait_until(
        lambda: (
            cluster.fetch_http(name, "/readyz").startswith(("ready", "ok"))
            or not IS_CONTROL
            and "copying history" in cluster.fetch_http(name, "/readyz")
        ),
        60,
    )
    log_message(name, cluster.fetch_http(name, "/readyz").strip())


assert not list_failed_reads()
for name in ["ingest-00", "ingest-01"]:
    replace_disk(name, *([] if IS_CONTROL else ["--history-quota-bytes=1"]))
replace_disk("ingest-02")
cluster.kill_nodes("ingest-00", "ingest-01")
cluster.start_nodes("ingest-00", "ingest-01")
cluster.wait_until_ready()
failures = list_failed_reads()
report_result(failures, f"{len(failures)} of {len(expected_sums)} retained timestamps are unreadable: {failures[:1]}")
