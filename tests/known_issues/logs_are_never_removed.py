"""The logs of a dropped partitioned table keep running. With --control the table is not partitioned."""

import re
import sys

from harness import Cluster, log_message, wait_until

cluster = Cluster(frontend_count=1)
partitioning = "" if "--control" in sys.argv else "PARTITION BY HASH (id) PARTITIONS 8"
connection = cluster.open_connection(socket_timeout=60)
connection.run_query(f"CREATE TABLE staging (id int PRIMARY KEY) {partitioning}")
connection.run_query("INSERT INTO staging SELECT generate_series(1, 100)")
connection.run_query("DROP TABLE staging")


def count_logs():
    return len(set(re.findall(r"^ *(\d+) +ingest-", cluster.run_tool("logs")[1], re.MULTILINE)))


if not wait_until(lambda: count_logs() == 1, 5):
    log_message(f"VIOLATION: {count_logs()} logs remain")
    sys.exit(1)
