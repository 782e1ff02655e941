#!/usr/bin/env python3
"""Checks that a view of 100 rows retains its history through many changes of its input, a rebuild and a restore.

After each million changes it records a timestamp, at which the view's rows follow from a formula. It needs psql.

    benchmarks/retained_history.py target/release/tidemark --million-changes 100
"""

import argparse
import shutil
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor

from local_cluster import LocalCluster
from other_paths import run_sql

ROW_COUNT = 100_000
DOCK_COUNT = 100
BATCH_ROW_COUNT = 5_000
WRITER_COUNT = 4
VERSIONS_PER_MILLION = 1_000_000 // ROW_COUNT
FLAGS = ["--coordinators=1", "--frontends=1", "--ingest-workers=3", "--clusters=1", "--workers-per-cluster=1"]
SCHEMA = """
    CREATE TABLE scans (id int PRIMARY KEY, dock int, weight int, note text);
    CREATE MATERIALIZED VIEW totals WITH (RETAIN HISTORY FOR '400 days') AS
        SELECT dock, sum(weight) FROM scans GROUP BY dock;
"""


def write_versions(cluster: LocalCluster, writer_index: int, versions: range) -> None:
    """Gives the rows of one writer the weight `dock + version`, for each of `versions` in turn."""
    statements = [
        f"INSERT INTO scans SELECT id, id % {DOCK_COUNT}, id % {DOCK_COUNT} + {version}, repeat('x', 100) "
        f"FROM generate_series({first_id}, {first_id + BATCH_ROW_COUNT - 1}) id "
        "ON CONFLICT (id) DO UPDATE SET dock = excluded.dock, weight = excluded.weight, note = excluded.note;"
        for version in versions
        for first_id in range(writer_index * BATCH_ROW_COUNT, ROW_COUNT, WRITER_COUNT * BATCH_ROW_COUNT)
    ]
    run_sql(cluster, "\n".join(statements))


def write_history(cluster: LocalCluster, million_count: int) -> dict[int, int]:
    """Returns the version of all rows at each recorded timestamp."""
    versions_by_timestamp = {}
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        for million_index in range(million_count):
            versions = range(million_index * VERSIONS_PER_MILLION, (million_index + 1) * VERSIONS_PER_MILLION)
            for write in [executor.submit(write_versions, cluster, index, versions) for index in range(WRITER_COUNT)]:
                write.result()
            lines, _ = run_sql(cluster, "SELECT mz_now();")
            versions_by_timestamp[int(lines[0])] = versions[-1]
            if (million_index + 1) % 10 == 0:
                memory = "SELECT max(memory_bytes) / 1000000 FROM tidemark.nodes WHERE role = 'ingest';"
                lines, _ = run_sql(cluster, memory + "SELECT max(file_bytes) / 1000 FROM tidemark.archives;")
                print(f"{million_index + 1} M changes: ingest worker {lines[0]} MB, archive {lines[1]} kB", flush=True)
    return versions_by_timestamp


def check_history(cluster: LocalCluster, versions_by_timestamp: dict[int, int], label: str) -> None:
    durations_ms = []
    for timestamp, version in versions_by_timestamp.items():
        lines, durations = run_sql(cluster, f"SELECT * FROM totals ORDER BY dock AS OF {timestamp};")
        expected = [f"{dock}|{(dock + version) * ROW_COUNT // DOCK_COUNT}" for dock in range(DOCK_COUNT)]
        if lines != expected:
            raise SystemExit(f"{label}: wrong rows at timestamp {timestamp}: {lines}")
        durations_ms += durations
    print(f"{label}: {len(durations_ms)} right results, median {statistics.median(durations_ms):.1f} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--million-changes", type=int, default=100)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        source, backup, target = (f"{directory}/{name}" for name in ["source", "backup", "target"])
        with LocalCluster(options.binary, source, FLAGS) as cluster:
            run_sql(cluster, SCHEMA)
            versions_by_timestamp = write_history(cluster, options.million_changes)
            check_history(cluster, versions_by_timestamp, "after the writes")
        shutil.rmtree(f"{source}/ingest-0")
        with LocalCluster(options.binary, source, FLAGS) as cluster:
            check_history(cluster, versions_by_timestamp, "after a restart with one empty disk")
            subprocess.run([options.binary, "backup", backup, f"--data-dir={source}"], check=True)
        with LocalCluster(options.binary, target, FLAGS) as cluster:
            subprocess.run([options.binary, "restore", backup, f"--data-dir={target}"], check=True)
            check_history(cluster, versions_by_timestamp, "after a restore")


if __name__ == "__main__":
    main()
