"""K19: operations wait for ever or fail on disks that have room for the logs and for the data, but not the reserve of history files.

Steps: each ingest worker has its own tmpfs with 40 MiB free, and the data is below 1 MiB. One table and one view have RETAIN HISTORY.
Concurrently, in separate deployments: drain an ingest worker, repartition the view three times, restore a backup, and write above the history
budget. Needs the permission to mount. `--control` leaves 600 MiB free.
Expected: each operation completes within 60 s.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from disk_helpers import IS_CONTROL, SmallDiskCluster
from harness import Cluster, log_message, time_query, wait_until


def start_deployment(has_relations=True, **options):
    """Returns a deployment whose disks have filled after its archives got their first files."""
    cluster = SmallDiskCluster(600, frontend_count=1, **options)
    if has_relations:
        create_relations(cluster)
        time.sleep(7)
    if not IS_CONTROL:
        cluster.fill_disks(40 << 20)
    time.sleep(2)
    return cluster


def create_relations(cluster):
    connection = cluster.open_connection(socket_timeout=30)
    connection.run_query("""CREATE TABLE scans (id int PRIMARY KEY, dock int, body text) WITH (RETAIN HISTORY FOR '1h');
        CREATE MATERIALIZED VIEW dock_load WITH (RETAIN HISTORY FOR '1h') AS SELECT dock, count(*) FROM scans GROUP BY dock""")
    connection.run_query("INSERT INTO scans SELECT i, i % 10, repeat('x', 500) FROM generate_series(1, 1000) i")


def check_drain():
    cluster = start_deployment(ingest_count=4)
    status, output = cluster.run_tool("drain", "ingest-01", "--timeout=60s", timeout=70)
    return status == 0, output


def check_repartitioning():
    cluster = start_deployment(compute_clusters=("main", "main"))
    connection = cluster.open_connection(socket_timeout=30)
    for partition_count in (2, 4, 3):
        connection.run_query(f"ALTER MATERIALIZED VIEW dock_load SET (PARTITIONS = {partition_count})")
        connection.run_query("UPDATE scans SET dock = dock + 1")
        time.sleep(3)
    is_done = wait_until(lambda: count_partitions(connection) == 3, 60)
    return bool(is_done), f"partition_count={count_partitions(connection)}"


def count_partitions(connection):
    return int(connection.run_query(COUNT_PARTITIONS)[0][0])


def check_restore():
    source = Cluster(frontend_count=1)
    create_relations(source)
    time.sleep(7)
    assert source.run_tool("backup", f"{source.directory}/backup")[0] == 0
    target = start_deployment(has_relations=False)
    status, output = target.run_tool("restore", f"{source.directory}/backup", timeout=60)
    return status == 0, (output, target.try_query("SELECT count(*) FROM scans"))


def check_writes():
    cluster = start_deployment(flags={"ingest": [f"--history-budget-bytes={1 << 20}"]})
    connection = cluster.open_connection(socket_timeout=30)
    latencies = [
        time_query(connection, f"UPDATE scans SET dock = {index}") + (time.sleep(0.2) or 0) for index in range(150)
    ]
    return max(latencies) < 10, f"the slowest of 150 writes took {max(latencies):.1f} s"


COUNT_PARTITIONS = "SELECT partitions FROM tidemark.view_statistics WHERE name LIKE '%dock_load'"
checks = [check_drain, check_repartitioning, check_restore, check_writes]
results = list(ThreadPoolExecutor(len(checks)).map(lambda check: check(), checks))
for check, result in zip(checks, results):
    log_message(check.__name__, result)
sys.exit(0 if all(is_correct for is_correct, _ in results) else 1)
