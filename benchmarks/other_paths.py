#!/usr/bin/env python3
"""Times the paths beside the main job on an otherwise idle local cluster, once for each table size.

Statements that are repeated report their median and their maximum. Every result is checked. It needs psql.

    benchmarks/other_paths.py target/release/tidemark --rows 500000 5000000
"""

import argparse
import random
import re
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable

from local_cluster import LocalCluster

REPETITION_COUNT = 200
# One COPY stays below the limit of a transaction's write buffer.
ROWS_PER_COPY = 500_000
ROWS_PER_GROUP = 10
SCHEMA = """
CREATE TABLE scans (id bigint PRIMARY KEY, shipment bigint NOT NULL, weight numeric(12, 2), remark text)
    PARTITION BY HASH (id) PARTITIONS 4;
CREATE TABLE shipments (id bigint PRIMARY KEY, carrier int NOT NULL);
"""
VIEWS = {
    "totals": "SELECT shipment, count(*), sum(weight) FROM scans GROUP BY shipment",
    "joined": "SELECT s.id, s.weight, h.carrier FROM scans s JOIN shipments h ON h.id = s.shipment",
}


def run_sql(cluster: LocalCluster, statements: str) -> tuple[list[str], list[float]]:
    """Returns the output lines of `statements`, and the milliseconds of each statement."""
    url = f"postgres://postgres@{cluster.list_sql_addresses()[0]}/postgres"
    command = ["psql", url, "-XAtq", "-v", "ON_ERROR_STOP=1", "-c", r"\timing on", "-f", "-"]
    output = subprocess.run(command, input=statements, text=True, check=True, stdout=subprocess.PIPE).stdout
    timing = re.compile(r"^Time: ([0-9.]+) ms.*\n", re.MULTILINE)
    return timing.sub("", output).splitlines(), [float(duration) for duration in timing.findall(output)]


def check_result(name: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise SystemExit(f"{name} returned {str(actual)[:200]}, expected {str(expected)[:200]}")


def time_total(cluster: LocalCluster, name: str, statements: str, expected: list[str]) -> None:
    lines, durations_ms = run_sql(cluster, statements)
    check_result(name, lines, expected)
    print(f"  {name}: {sum(durations_ms):.0f} ms", flush=True)


def time_each(cluster: LocalCluster, name: str, statements: list[str], expected: list[str]) -> None:
    lines, durations_ms = run_sql(cluster, "\n".join(statements))
    check_result(name, lines, expected)
    print(f"  {name}: median {statistics.median(durations_ms):.2f} ms, max {max(durations_ms):.2f} ms", flush=True)


def format_copies(directory: str, table: str, row_count: int, format_row: Callable[[int], str]) -> str:
    """Writes the rows to files, and returns the psql commands that load them."""
    commands = ""
    for start in range(0, row_count, ROWS_PER_COPY):
        path = f"{directory}/{table}-{start}.tsv"
        with open(path, "w") as file:
            file.writelines(map(format_row, range(start, min(start + ROWS_PER_COPY, row_count))))
        commands += f"\\copy {table} FROM '{path}'\n"
    return commands


def time_statements(cluster: LocalCluster, directory: str, row_count: int) -> None:
    group_count = row_count // ROWS_PER_GROUP
    run_sql(cluster, SCHEMA + format_copies(directory, "shipments", group_count, lambda key: f"{key}\t{key % 500}\n"))

    def format_scan(key: int) -> str:
        return f"{key}\t{key % group_count}\t{key % 9973}.25\tscanned at dock {key % 1000} without damage\n"

    time_total(cluster, "COPY FROM", format_copies(directory, "scans", row_count, format_scan), [])
    for name, expected_count in [("totals", group_count), ("joined", row_count)]:
        create = f"CREATE MATERIALIZED VIEW {name} AS {VIEWS[name]}; SELECT 1 FROM {name} LIMIT 1;"
        time_total(cluster, f"CREATE MATERIALIZED VIEW {name}, until it answers", create, ["1"])
        (timestamp,), _ = run_sql(cluster, f"SELECT mz_now() FROM {name} LIMIT 1")
        subscribe = f"COPY (SUBSCRIBE {name} AS OF {timestamp} UP TO {int(timestamp) + 1}) TO STDOUT"
        lines, (duration_ms,) = run_sql(cluster, subscribe)
        check_result(subscribe, len(lines), expected_count)
        print(f"  SUBSCRIBE {name}, snapshot of {expected_count} rows: {duration_ms:.0f} ms", flush=True)
    keys = random.sample(range(group_count), REPETITION_COUNT)
    selects = [f"SELECT count FROM totals WHERE shipment = {key};" for key in keys]
    time_each(cluster, "unprepared SELECT by key", selects, [str(ROWS_PER_GROUP)] * REPETITION_COUNT)
    inserts = [f"INSERT INTO scans VALUES ({row_count + key}, {key}, 1, NULL);" for key in keys]
    time_each(cluster, "single-row INSERT", inserts, [])
    time_total(cluster, "count(*) of the table", "SELECT count(*) FROM scans", [str(row_count + REPETITION_COUNT)])


def time_restart(cluster: LocalCluster, row_count: int) -> None:
    started_at = time.monotonic()
    with cluster:
        for name in ["scans", *VIEWS]:
            run_sql(cluster, f"SELECT 1 FROM {name} LIMIT 1")
            print(f"  restart, until {name} answers: {(time.monotonic() - started_at) * 1000:.0f} ms", flush=True)
        lines, _ = run_sql(cluster, "SELECT count(*) FROM joined")
        check_result("the view after the restart", lines, [str(row_count + REPETITION_COUNT)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--rows", type=int, nargs="+", default=[500_000, 5_000_000])
    options = parser.parse_args()
    for row_count in options.rows:
        print(f"{row_count} rows")
        with tempfile.TemporaryDirectory() as directory:
            cluster = LocalCluster(options.binary, f"{directory}/data", [])
            with cluster:
                time_statements(cluster, directory, row_count)
            time_restart(cluster, row_count)


if __name__ == "__main__":
    main()
