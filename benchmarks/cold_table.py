#!/usr/bin/env python3
"""Loads a table with an index that exceeds the memory of the ingest workers, and times its reads, a restart and a view.

Every result is checked. It needs psycopg and Linux, and about 100 bytes of disk per row and ingest worker. With --url it
uses a running deployment instead, which --restart-command must kill and start.

    benchmarks/cold_table.py target/release/tidemark --million-rows 100 --memory-mib 1024
"""

import argparse
import contextlib
import os
import random
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psycopg
from local_cluster import LocalCluster, format_latencies
from other_paths import check_result

BATCH_ROW_COUNT = 10_000
ROWS_PER_SHIPMENT = 10
# It is prime, so it permutes the shipments, and the index gets its items in random order.
MULTIPLIER = 1_000_003
REPETITION_COUNT = 500
# The filtered input of a view must fit its worker, although the whole table is scanned.
MAX_VIEW_INPUT_COUNT = 10_000_000
FLAGS = ["--coordinators=1", "--frontends=1", "--clusters=1", "--workers-per-cluster=1"]
SUMS = "SELECT count(*), sum(weight) FROM scans"

Connection = psycopg.Connection[tuple[Any, ...]]


def open_connection(url: str) -> Connection:
    return psycopg.connect(url, autocommit=True, options="-c statement_timeout=0")


def insert_batches(url: str, first_ids: range, row_count: int) -> int:
    """Returns the number of statements that got 53200 and were repeated."""
    refusal_count = 0
    with open_connection(url) as connection:
        for first_id in first_ids:
            sql = (
                f"INSERT INTO scans SELECT id, id * {MULTIPLIER} % {row_count // ROWS_PER_SHIPMENT}, id % 1000, "
                "'scanned at the inbound dock, label ' || md5(id::text) "
                f"FROM generate_series({first_id}::bigint, {first_id + BATCH_ROW_COUNT - 1}) id"
            )
            while True:
                try:
                    connection.execute(sql)
                    break
                except psycopg.errors.OutOfMemory:
                    refusal_count += 1
    return refusal_count


def load_rows(url: str, options: argparse.Namespace, row_count: int) -> None:
    with open_connection(url) as connection:
        columns = "id bigint PRIMARY KEY, shipment bigint, weight int, note text"
        connection.execute(f"CREATE TABLE scans ({columns}) PARTITION BY HASH (id) PARTITIONS {options.partitions}")
        connection.execute("CREATE INDEX ON scans (shipment)")
    started_at, first_ids = time.monotonic(), range(0, row_count, BATCH_ROW_COUNT)
    with ThreadPoolExecutor(options.writers) as executor:
        shares = [first_ids[index :: options.writers] for index in range(options.writers)]
        refusal_count = sum(executor.map(lambda share: insert_batches(url, share, row_count), shares))
    print(f"load: {time.monotonic() - started_at:.1f} s, {refusal_count} refused statements", flush=True)


def time_statements(connection: Connection, row_count: int) -> None:
    shipment_count = row_count // ROWS_PER_SHIPMENT
    latencies: dict[str, list[float]] = {}
    for _ in range(REPETITION_COUNT):
        key, member, first, changed = (random.randrange(row_count - 50) for _ in range(4))
        members = range(member % shipment_count, row_count, shipment_count)
        for name, sql, parameter, expected in [
            ("key", "SELECT id FROM scans WHERE id = %s", key, range(key, key + 1)),
            ("index", "SELECT id FROM scans WHERE shipment = %s", member * MULTIPLIER % shipment_count, members),
            ("range", "SELECT id FROM scans WHERE id >= %s ORDER BY id LIMIT 50", first, range(first, first + 50)),
            ("update", "UPDATE scans SET note = '' WHERE id = %s RETURNING id", changed, range(changed, changed + 1)),
        ]:
            started_at = time.monotonic()
            rows = connection.execute(sql, [parameter]).fetchall()
            latencies.setdefault(name, []).append(1000 * (time.monotonic() - started_at))
            check_result(name, sorted(row[0] for row in rows), list(expected))
    print(f"p50/p99/max in ms: {format_latencies(latencies)}", flush=True)


def time_query(connection: Connection, name: str, statements: list[str], expected: object) -> None:
    started_at = time.monotonic()
    cursors = [connection.execute(sql) for sql in statements]
    check_result(name, cursors[-1].fetchone(), expected)
    print(f"{name}: {time.monotonic() - started_at:.2f} s", flush=True)


def time_restart(restart_nodes: Callable[[], str], row_count: int) -> Connection:
    """`restart_nodes` returns the new URL."""
    started_at, url = time.monotonic(), restart_nodes()
    while True:
        try:
            connection = open_connection(url)
            rows = connection.execute("UPDATE scans SET note = 'restarted' WHERE shipment = 1 RETURNING id").fetchall()
            break
        except psycopg.OperationalError:
            time.sleep(0.02)
    check_result("the update after the restart", len(rows), ROWS_PER_SHIPMENT)
    print(f"restart with {row_count} rows, until an update by the index: {time.monotonic() - started_at:.2f} s")
    return connection


def run_benchmark(url: str, options: argparse.Namespace, restart_nodes: Callable[[], str]) -> None:
    row_count = options.million_rows * 1_000_000
    load_rows(url, options, row_count)
    with open_connection(url) as connection:
        time_statements(connection, row_count)
    with time_restart(restart_nodes, row_count) as connection:
        time_statements(connection, row_count)
        expected = (row_count, row_count // 2 * 999)
        time_query(connection, "scan", [SUMS], expected)
        input_count = min(row_count, MAX_VIEW_INPUT_COUNT)
        statements = [f"CREATE MATERIALIZED VIEW sums AS {SUMS} WHERE id < {input_count}", "TABLE sums"]
        time_query(connection, "view", statements, (input_count, input_count // 2 * 999))


def get_url(cluster: LocalCluster) -> str:
    return f"postgres://postgres@{cluster.list_sql_addresses()[0]}/postgres"


def print_usage(cluster: LocalCluster) -> None:
    for node in cluster.list_nodes("ingest"):
        peak_kib = int(Path(f"/proc/{node['pid']}/status").read_text().split("VmHWM:")[1].split()[0])
        file_bytes = 0
        for path in Path(node["data_dir"]).glob("logs/*/*.table"):
            with contextlib.suppress(FileNotFoundError):
                file_bytes += path.stat().st_size
        print(f"{node['name']}: peak of {peak_kib >> 10} MiB resident, {file_bytes >> 20} MiB of table files")
    print(f"ingest workers: {cluster.read_cpu_seconds('ingest'):.1f} CPU seconds", flush=True)


def restart_cluster(cluster: LocalCluster) -> str:
    print_usage(cluster)
    for node in cluster.list_nodes("ingest"):
        os.kill(node["pid"], signal.SIGKILL)
    cluster.__exit__()
    return get_url(cluster.__enter__())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", nargs="?", default="target/release/tidemark")
    parser.add_argument("--million-rows", type=int, default=10)
    parser.add_argument("--memory-mib", type=int, default=1024)
    parser.add_argument("--ingest-workers", type=int, default=3)
    parser.add_argument("--partitions", type=int, default=4)
    parser.add_argument("--writers", type=int, default=4)
    parser.add_argument("--url")
    parser.add_argument("--restart-command", default="true")
    options = parser.parse_args()

    def restart_deployment() -> str:
        subprocess.run(options.restart_command, shell=True, check=True)
        return str(options.url)

    if options.url:
        run_benchmark(options.url, options, restart_deployment)
        return
    flags = [
        f"--ingest-workers={options.ingest_workers}",
        f"--set=ingest.memory-limit-bytes={options.memory_mib << 20}",
    ]
    with tempfile.TemporaryDirectory() as directory, LocalCluster(options.binary, directory, FLAGS + flags) as cluster:
        run_benchmark(get_url(cluster), options, lambda: restart_cluster(cluster))
        print_usage(cluster)


if __name__ == "__main__":
    main()
