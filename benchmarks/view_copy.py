#!/usr/bin/env python3
"""Compares computing a replica of a view from its inputs with copying it from another replica.

Each run creates a view on one worker, and then raises the replication factor. Meanwhile one session updates rows and
reads the view. Durations are those that the workers log, CPU times are in seconds, and latencies are `p50/p99/max` in
milliseconds. The copy then answers a comparison with the tables. It needs Linux and psycopg.

    benchmarks/view_copy.py target/release/tidemark --rows 10000000
"""

import argparse
import os
import random
import re
import signal
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import psycopg
from local_cluster import LocalCluster, format_latencies

JOIN = "shipments s JOIN scans e ON e.shipment = s.id"
QUERIES = {
    "join": f"SELECT e.id, s.customer, e.weight FROM {JOIN}",
    "groups": f"SELECT s.id, s.customer, count(*), sum(e.weight) AS weight FROM {JOIN} GROUP BY 1, 2",
    "rollup": f"SELECT s.customer, count(*), sum(e.weight) AS weight FROM {JOIN} GROUP BY 1",
}
INSERTED_ROW_COUNT = 200_000
SETTLING_SECONDS = 6


class Benchmark:
    """One session of a cluster with two compute workers."""

    def __init__(self, cluster: LocalCluster, directory: str, row_count: int) -> None:
        self.cluster = cluster
        self.log_directory = Path(directory, "logs")
        self.row_count = row_count
        self.connection = psycopg.connect(f"postgres://postgres@{cluster.list_sql_addresses()[0]}", autocommit=True)
        self.latencies: list[float] = []

    def run_sql(self, sql: str) -> psycopg.Cursor[tuple[object, ...]]:
        return self.connection.execute(sql.encode())

    def load_table(self, name: str, columns: str, values: str, row_count: int) -> None:
        self.run_sql(f"CREATE TABLE {name} (id bigint PRIMARY KEY, {columns}) PARTITION BY HASH (id) PARTITIONS 4")
        for start in range(0, row_count, INSERTED_ROW_COUNT):
            last = min(start + INSERTED_ROW_COUNT, row_count) - 1
            self.run_sql(f"INSERT INTO {name} SELECT id, {values} FROM generate_series({start}::bigint, {last}) id")

    def write_and_read(self) -> None:
        ids = ", ".join(map(str, random.sample(range(self.row_count), 100)))
        started_at = time.monotonic()
        self.run_sql(f"UPDATE scans SET weight = weight + 1 WHERE id IN ({ids})")
        self.run_sql("SELECT 1 FROM result LIMIT 1")
        self.latencies.append((time.monotonic() - started_at) * 1000)

    def list_builds(self, message: str) -> set[tuple[str, str]]:
        """Returns the workers and their log lines with `message`."""
        paths = self.log_directory.glob("compute-*.log")
        return {(path.stem, line) for path in paths for line in path.read_text().splitlines() if message in line}

    def measure_build(self, sql: str, message: str, run_load: Callable[[], None]) -> tuple[str, str]:
        """Runs `sql`, and `run_load` until a worker logs `message`. Returns that worker and the measurements."""
        known_builds = self.list_builds(message)
        start_seconds = {role: self.cluster.read_cpu_seconds(role) for role in ("ingest", "compute")}
        self.run_sql(sql)
        while not (builds := self.list_builds(message) - known_builds):
            assert not self.list_builds("cannot copy the view"), self.list_builds("cannot copy the view")
            run_load()
        worker, line = builds.pop()
        costs = [f"{role} {self.cluster.read_cpu_seconds(role) - start:.1f}" for role, start in start_seconds.items()]
        duration_ms = re.findall(r"total_ms=(\d+)", line)[0]
        return worker, f"{duration_ms} ms ({', '.join(costs)})"

    def compare_builds(self, name: str) -> None:
        sql = f"CREATE MATERIALIZED VIEW result WITH (PARTITIONS = 1) AS {QUERIES[name]}"
        source, computed = self.measure_build(sql, "hydrated the view", lambda: time.sleep(0.02))
        time.sleep(SETTLING_SECONDS)
        self.latencies.clear()
        alter_cluster = f'ALTER CLUSTER "{self.run_sql("SHOW CLUSTERS").fetchall()[0][0]}" SET'
        _, copied = self.measure_build(
            f"{alter_cluster} (REPLICATION FACTOR 2)", "copied the view", self.write_and_read
        )
        latencies = format_latencies({"write and read": self.latencies})
        print(f"{name}: computed in {computed}, copied in {copied}, {latencies}", flush=True)
        pid = next(node["pid"] for node in self.cluster.list_nodes("compute") if node["name"] == source)
        os.kill(pid, signal.SIGSTOP)
        try:
            sql = "SELECT (SELECT sum(weight) FROM result) - (SELECT sum(weight) FROM scans)"
            assert self.run_sql(sql).fetchall() == [(0,)], "the copy differs from the tables"
        finally:
            os.kill(pid, signal.SIGCONT)
        self.run_sql("DROP MATERIALIZED VIEW result")
        self.run_sql(f"{alter_cluster} (REPLICATION FACTOR 1)")
        time.sleep(SETTLING_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--rows", type=int, default=1_000_000, help="the number of shipments")
    parser.add_argument("--scans-per-shipment", type=int, default=1)
    parser.add_argument("--views", nargs="+", choices=QUERIES, default=list(QUERIES))
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    flags = ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=2"]
    flags += ["--replication-factor=1"]
    with tempfile.TemporaryDirectory() as directory, LocalCluster(options.binary, directory, flags) as cluster:
        benchmark = Benchmark(cluster, directory, options.rows)
        benchmark.load_table("shipments", "customer int", "id * 7919 % 100000", options.rows)
        scan_values = f"id * 104729 % {options.rows}, id % 1000"
        benchmark.load_table(
            "scans", "shipment bigint, weight int", scan_values, options.rows * options.scans_per_shipment
        )
        for name in options.views * options.runs:
            benchmark.compare_builds(name)


if __name__ == "__main__":
    main()
