"""Four slow queries on a table of four partitions stop every read above 2 MiB on their worker.

Steps:
1. With one ingest worker, create a table of four partitions, and another one of 3 MB.
2. Start four aggregations of the first table, whose state exceeds 2 MiB early and which then compute for long.
3. Read the second table.

Expected: the read takes less than 8 s. With --control, only three aggregations run.
"""

import time

from disk_helpers import start_thread
from harness import log_message
from operations import IS_CONTROL, OperatedCluster, report_result

cluster = OperatedCluster(ingest_count=1, frontend_count=1, flags={"coordinator": ["--log-replicas=1"]})
connection = cluster.open_connection(socket_timeout=120)
connection.run_query("CREATE TABLE scans (id int PRIMARY KEY, note text) PARTITION BY HASH (id) PARTITIONS 4")
connection.run_query("INSERT INTO scans SELECT g, repeat(md5(g::text), 300) FROM generate_series(1, 4000) g")
connection.run_query("CREATE TABLE docks (id int PRIMARY KEY, note text)")
connection.run_query("INSERT INTO docks SELECT g, repeat(md5(g::text), 47) FROM generate_series(1, 2000) g")
for _ in range(3 if IS_CONTROL else 4):
    analyst = cluster.open_connection(socket_timeout=200)
    start_thread(
        lambda analyst=analyst: log_message(
            "aggregation:",
            str(
                analyst.try_query(
                    "SELECT note, max(md5(repeat(note, CASE WHEN id > 1600 THEN 1500 ELSE 1 END))) FROM scans GROUP BY note"
                )
            )[:80],
        )
    )
time.sleep(4)
start_time = time.monotonic()
result = cluster.try_query("SELECT * FROM docks WHERE length(note) > 1", timeout=15)
seconds = time.monotonic() - start_time
report_result(seconds > 8, f"the read gave {len(result) if isinstance(result, list) else result} after {seconds:.2f} s")
