#!/usr/bin/env python3
"""Measures a dashboard and an unrelated writer while one table is written faster than its views can process it.

Eight join views share a compute worker on the last core. The capacity is the commit rate at which that core would be
full, extrapolated from the first phases. Latencies are `p50/p99/max` in milliseconds. It needs Linux and psycopg.

    taskset -c 0-3 benchmarks/overload.py target/release/tidemark
"""

import argparse
import os
import random
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from local_cluster import LocalCluster, format_latencies

VIEW_COUNT = 8
WRITER_COUNT = 32
BATCH_ROW_COUNT = 25
NORMAL_FACTOR = 0.6
PROBE_PAUSE_SECONDS = 0.02
# A writer that is further behind its schedule skips commits.
MAX_WRITER_BACKLOG_SECONDS = 0.2
SCHEMA = [
    "CREATE TABLE scans (id int PRIMARY KEY, dock int, weight int)",
    "CREATE TABLE rates (id int PRIMARY KEY, dock int)",
    "CREATE TABLE events (id int)",
    "INSERT INTO rates SELECT id, id % 10 FROM generate_series(1, 2000) id",
    *(
        f"CREATE MATERIALIZED VIEW costs_{index} AS SELECT sum((scans.id + weight) * rates.id % 1009) "
        f"FROM scans JOIN rates USING (dock) WHERE scans.id + rates.id > {-index}"
        for index in range(VIEW_COUNT)
    ),
]
PROBES = {
    "dashboard": "SELECT " + ", ".join(f"(TABLE costs_{index})" for index in range(VIEW_COUNT)),
    "other writer": "INSERT INTO events VALUES (1) RETURNING id",
}


class Load:
    """The writers of `scans` and the probes."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self.url = f"postgres://postgres@{cluster.list_sql_addresses()[0]}/postgres"
        self.stop_event = threading.Event()
        self.offered_rate = 20.0
        self.commit_counts = [0] * WRITER_COUNT
        self.latencies: dict[str, list[float]] = {name: [] for name in PROBES}

    def write_scans(self, index: int) -> None:
        first_id, due_time = index * BATCH_ROW_COUNT, time.monotonic() + index / self.offered_rate
        with psycopg.connect(self.url, autocommit=True) as connection:
            while not self.stop_event.wait(max(0, due_time - time.monotonic())):
                connection.execute(
                    "INSERT INTO scans SELECT id, id %% 10, %s FROM generate_series(%s::int, %s::int) id "
                    "ON CONFLICT (id) DO UPDATE SET weight = excluded.weight",
                    (random.randrange(1000), first_id, first_id + BATCH_ROW_COUNT - 1),
                )
                self.commit_counts[index] += 1
                due_time += random.uniform(0.5, 1.5) * WRITER_COUNT / self.offered_rate
                due_time = max(due_time, time.monotonic() - MAX_WRITER_BACKLOG_SECONDS)

    def run_probe(self, name: str) -> None:
        with psycopg.connect(self.url, autocommit=True) as connection:
            while not self.stop_event.wait(PROBE_PAUSE_SECONDS):
                start_time = time.monotonic()
                [row] = connection.execute(PROBES[name]).fetchall()
                self.latencies[name].append(1e3 * (time.monotonic() - start_time))
                assert len(set(row)) == 1, f"equal views differ: {row}"

    def run_phase(self, label: str, offered_rate: float, duration_seconds: float) -> float:
        """Prints the figures of one phase, and returns its commits per CPU second of the compute worker."""
        self.offered_rate, self.latencies = offered_rate, {name: [] for name in PROBES}
        commit_count, cpu_seconds = sum(self.commit_counts), self.cluster.read_cpu_seconds("compute")
        time.sleep(duration_seconds)
        rate = (sum(self.commit_counts) - commit_count) / duration_seconds
        core_count = (self.cluster.read_cpu_seconds("compute") - cpu_seconds) / duration_seconds
        line = f"{label}: {rate:.0f} of {offered_rate:.0f} commits/s, {core_count:.2f} cores"
        print(f"{line}, {format_latencies(self.latencies)}", flush=True)
        return rate / core_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--factor", type=float, default=3, help="the offered rate as a multiple of the capacity")
    parser.add_argument("--seconds", type=float, default=60, help="the duration of the overload")
    options = parser.parse_args()
    *shared_cores, compute_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, shared_cores)
    flags = ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1"]
    with tempfile.TemporaryDirectory() as directory, LocalCluster(options.binary, directory, flags) as cluster:
        for node in cluster.list_nodes("compute"):
            subprocess.run(["taskset", "-apc", str(compute_core), str(node["pid"])], check=True, capture_output=True)
        load = Load(cluster)
        with psycopg.connect(load.url, autocommit=True) as connection:
            for statement in SCHEMA:
                connection.execute(statement)
        with ThreadPoolExecutor(WRITER_COUNT + len(PROBES)) as executor:
            futures = [executor.submit(load.write_scans, index) for index in range(WRITER_COUNT)]
            futures += [executor.submit(load.run_probe, name) for name in PROBES]
            try:
                capacity = load.run_phase("warm-up", load.offered_rate, 3)
                capacity = load.run_phase("calibration", NORMAL_FACTOR * capacity, 4)
                capacity = load.run_phase("before", NORMAL_FACTOR * capacity, 12)
                load.run_phase("overload", options.factor * capacity, options.seconds)
                load.run_phase("recovery", NORMAL_FACTOR * capacity, 5)
                load.run_phase("after", NORMAL_FACTOR * capacity, 5)
            finally:
                load.stop_event.set()
            for future in futures:
                future.result()


if __name__ == "__main__":
    main()
