#!/usr/bin/env python3
"""Measures an idle default cluster, the rate of DDL as its views grow, and its restart with all of them. It needs psql.

benchmarks/many_views.py target/release/tidemark --views 10000
"""

import argparse
import tempfile
import time

from local_cluster import LocalCluster
from other_paths import check_result, run_sql

ROLES = ["coordinator", "ingest", "compute", "frontend"]
VIEWS_PER_TRANSACTION = 250
TIMED_VIEW_COUNT = 50
IDLE_SECONDS = 4


def format_view(index: int) -> str:
    query = f"SELECT dock, count(*) FROM scans WHERE depot = {index} GROUP BY dock"
    return f"CREATE MATERIALIZED VIEW load_{index} AS {query};"


def format_cores(cluster: LocalCluster, start_cpu_seconds: list[float], seconds: float) -> str:
    used = [cluster.read_cpu_seconds(role) - start for role, start in zip(ROLES, start_cpu_seconds, strict=True)]
    return ", ".join(f"{role} {cpu_seconds / seconds:.3f}" for role, cpu_seconds in zip(ROLES, used, strict=True))


def measure_cluster(cluster: LocalCluster, view_count: int) -> None:
    time.sleep(IDLE_SECONDS)
    start_cpu_seconds = [cluster.read_cpu_seconds(role) for role in ROLES]
    time.sleep(IDLE_SECONDS)
    print(f"{view_count} views, idle cores: {format_cores(cluster, start_cpu_seconds, IDLE_SECONDS)}", flush=True)
    indexes = range(view_count, view_count + TIMED_VIEW_COUNT)
    statements = [*map(format_view, indexes), *(f"DROP MATERIALIZED VIEW load_{index};" for index in indexes)]
    start_cpu_seconds = [cluster.read_cpu_seconds(role) for role in ROLES]
    seconds = sum(run_sql(cluster, "\n".join(statements))[1]) / 1000
    cores = format_cores(cluster, start_cpu_seconds, seconds)
    print(f"  {len(statements) / seconds:.0f} DDL statements/s, cores: {cores}", flush=True)


def count_rows(cluster: LocalCluster, indexes: range) -> None:
    """Waits for the views at `indexes`, each of which must have one row."""
    lines, _ = run_sql(cluster, "\n".join(f"SELECT count FROM load_{index};" for index in indexes))
    check_result("the views", lines, ["1"] * len(indexes))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--views", type=int, default=10_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        with LocalCluster(arguments.binary, directory, []) as cluster:
            run_sql(cluster, "CREATE TABLE scans (id int PRIMARY KEY, depot int, dock int);")
            run_sql(cluster, f"INSERT INTO scans SELECT n, n, n FROM generate_series(0, {arguments.views}) n;")
            measure_cluster(cluster, 0)
            for start in range(0, arguments.views, VIEWS_PER_TRANSACTION):
                indexes = range(start, min(start + VIEWS_PER_TRANSACTION, arguments.views))
                run_sql(cluster, "\n".join(["BEGIN;", *map(format_view, indexes), "COMMIT;"]))
            count_rows(cluster, range(0, arguments.views, 10))
            measure_cluster(cluster, arguments.views)
        start_time = time.monotonic()
        with LocalCluster(arguments.binary, directory, []) as cluster:
            count_rows(cluster, range(0, arguments.views, 10))
            print(f"Every tenth view has answered {time.monotonic() - start_time:.1f} s after a restart")


if __name__ == "__main__":
    main()
