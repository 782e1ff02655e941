#!/usr/bin/env python3
"""Measures a PostgreSQL source: its snapshot, its rate on a backlog against pg_recvlogical, and its commit-to-view latency.

It needs Linux, psycopg and PostgreSQL's server programs.

    benchmarks/postgres_source.py target/release/tidemark
"""

import argparse
import contextlib
import glob
import os
import signal
import subprocess
import tempfile
import time
from typing import Any

import psycopg
from compare_postgres import start_postgres
from local_cluster import LocalCluster, format_latencies

ROWS_PER_TRANSACTION = 1000
LATENCY_SAMPLE_COUNT = 1000
Connection = psycopg.Connection[Any]


def query_value(connection: Connection, sql: str) -> Any:
    return connection.execute(sql.encode()).fetchall()[0][0]


def insert_scans(upstream: Connection, row_count: int) -> None:
    for _ in range(row_count // ROWS_PER_TRANSACTION):
        upstream.execute(
            "INSERT INTO scans (dock, code) SELECT n %% 100, md5(n::text) FROM generate_series(1, %s) AS n",
            [ROWS_PER_TRANSACTION],
        )


def wait_for_count(client: Connection, row_count: int) -> None:
    while (query_value(client, "SELECT sum(count) FROM totals") or 0) < row_count:
        time.sleep(0.001)


def measure_recvlogical(program_directory: str, url: str, upstream: Connection) -> float:
    """Returns the seconds that pg_recvlogical needs for the backlog."""
    end = query_value(upstream, "SELECT pg_current_wal_lsn()")
    options = ["--slot=baseline", "--start", f"--endpos={end}", "--file=/dev/null", "--fsync-interval=0"]
    options += ["--option=proto_version=1", "--option=publication_names=feed"]
    started_at = time.monotonic()
    subprocess.run([f"{program_directory}/pg_recvlogical", f"--dbname={url}", *options], check=True)
    return time.monotonic() - started_at


def measure_latencies(upstream: Connection, client: Connection) -> list[float]:
    """Returns the milliseconds from the acknowledgment of each single-row commit to the end of the first read that has it."""
    latencies, row_count = [], query_value(upstream, "SELECT count(*) FROM scans")
    for index in range(LATENCY_SAMPLE_COUNT):
        upstream.execute("INSERT INTO scans (dock) VALUES (1)")
        committed_at = time.monotonic()
        wait_for_count(client, row_count + index + 1)
        latencies.append(1000 * (time.monotonic() - committed_at))
    return latencies


def run_benchmark(stack: contextlib.ExitStack, binary: str, row_count: int, repetition_count: int) -> None:
    programs = max(glob.glob("/usr/lib/postgresql/*/bin"))
    _, url = start_postgres(stack, programs, 20, list(os.sched_getaffinity(0)), ["--wal_level=logical"])
    cluster = stack.enter_context(
        LocalCluster(binary, stack.enter_context(tempfile.TemporaryDirectory()), ["--frontends=1"])
    )
    upstream = stack.enter_context(psycopg.connect(url, autocommit=True))
    client = stack.enter_context(
        psycopg.connect(f"postgres://postgres@{cluster.list_sql_addresses()[0]}", autocommit=True)
    )
    subprocess.run([f"{programs}/pgbench", "--initialize", "--quiet", url], check=True, stderr=subprocess.DEVNULL)
    upstream.execute("CREATE TABLE scans (id bigserial PRIMARY KEY, dock int, code text, at timestamptz DEFAULT now())")
    upstream.execute("CREATE PUBLICATION feed FOR ALL TABLES")
    insert_scans(upstream, row_count)
    upstream.execute("SELECT pg_create_logical_replication_slot('baseline', 'pgoutput')")
    options = f"HOST '127.0.0.1', PORT {upstream.info.port}, USER 'postgres', DATABASE 'postgres', SSL MODE 'disable'"
    client.execute(f"CREATE CONNECTION tms TO POSTGRES ({options})".encode())
    started_at = time.monotonic()
    client.execute("CREATE SOURCE tms FROM POSTGRES CONNECTION tms (PUBLICATION 'feed') FOR ALL TABLES")
    client.execute("CREATE MATERIALIZED VIEW totals AS SELECT dock, count(*) FROM scans GROUP BY dock")
    wait_for_count(client, row_count)
    print(f"snapshot: {row_count / (time.monotonic() - started_at):.0f} rows/s")
    for repetition in range(repetition_count):
        sender = query_value(upstream, "SELECT active_pid FROM pg_replication_slots WHERE slot_name <> 'baseline'")
        os.kill(sender, signal.SIGSTOP)
        try:
            insert_scans(upstream, row_count)
            baseline_seconds = measure_recvlogical(programs, url, upstream)
        finally:
            started_at, cpu_seconds = time.monotonic(), cluster.read_cpu_seconds("frontend")
            os.kill(sender, signal.SIGCONT)
        wait_for_count(client, (repetition + 2) * row_count)
        rate, cpu_seconds = (
            row_count / (time.monotonic() - started_at),
            cluster.read_cpu_seconds("frontend") - cpu_seconds,
        )
        print(f"backlog: pg_recvlogical {row_count / baseline_seconds:.0f} rows/s, source {rate:.0f} rows/s", end=", ")
        print(f"{1e6 * cpu_seconds / row_count:.1f} µs of frontend CPU time per row")
    latencies = {"idle": measure_latencies(upstream, client)}
    command = [f"{programs}/pgbench", "--no-vacuum", "--client=2", "--rate=500", "--time=600", url]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as pgbench:
        latencies["beside 500 pgbench transactions/s"] = measure_latencies(upstream, client)
        pgbench.terminate()
    print("commit to view in ms, p50/p99/max:", format_latencies(latencies))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--row-count", type=int, default=1_000_000)
    parser.add_argument("--repetition-count", type=int, default=3)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        run_benchmark(stack, arguments.binary, arguments.row_count, arguments.repetition_count)


if __name__ == "__main__":
    main()
