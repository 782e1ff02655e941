"""A damaged spill file of a compute worker leaves a gap in the retained history of a view.

With --control no file is damaged.
"""

import contextlib
import os
import time
from pathlib import Path

from disk_helpers import commit_statement, start_thread
from operations import IS_CONTROL, OperatedCluster, report_result


def write_rows():
    deadline = time.monotonic() + 16
    while time.monotonic() < deadline:
        timestamps.append(commit_statement(connection, f"INSERT INTO t VALUES ({len(timestamps)}, repeat('x', 10000))"))
        time.sleep(0.1)


cluster = OperatedCluster(compute_clusters=("main",), flags={"compute": ["--history-budget-bytes=100000"]})
connection = cluster.open_connection(socket_timeout=30)
connection.run_query("CREATE TABLE t (k int PRIMARY KEY, note text)")
connection.run_query("CREATE MATERIALIZED VIEW v WITH (RETAIN HISTORY FOR '1h') AS SELECT k, upper(note) FROM t")
connection.run_query("SELECT * FROM v")
timestamps, damaged_paths = [], set()
writer = start_thread(write_rows)
history_directory = Path(cluster.get_data_directory("compute-00")) / "history"
while writer.is_alive() and not IS_CONTROL:
    for path in set(history_directory.glob("*.history")) - damaged_paths:
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            offset = os.fstat(file.fileno()).st_size // 2
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 255]), offset)
            damaged_paths.add(path)
    time.sleep(0.01)
writer.join()
time.sleep(6)
results = [cluster.try_query(f"SELECT count(*) FROM v AS OF {timestamp}", timeout=5) for timestamp in timestamps[::4]]
lost_count = sum("72000" in str(result) for result in results)
report_result(lost_count > 0, f"{lost_count} of {len(results)} retained times are unreadable")
