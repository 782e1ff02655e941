#!/usr/bin/env python3
"""Measures an event table with a TTL under a steady feed: the delay of its deletions, and an ingest worker's memory and disk.

Then it measures the expiry of a backlog. It needs Linux and psycopg. Further arguments are flags of `tidemark up`.

    benchmarks/expiring_table.py target/release/tidemark
"""

import argparse
import re
import subprocess
import tempfile
import time
from pathlib import Path

import psycopg
from local_cluster import LocalCluster
from postgres_source import query_value

INSERTS_PER_SECOND = 10
SCHEMA = """
CREATE TABLE scans (dock int, code text, seen_at timestamptz) WITH (TTL = seen_at + INTERVAL '{} s');
CREATE MATERIALIZED VIEW totals AS SELECT seen_at, count(*) FROM scans GROUP BY seen_at"""
INSERT = "INSERT INTO scans SELECT n %% 100, md5(random()::text), now() FROM generate_series(1, %s) AS n"
STATUS = "SELECT sum(count)::bigint, extract(epoch FROM now() - min(seen_at))::float8 FROM totals"


def format_usage(cluster: LocalCluster, directory: str) -> str:
    status = Path(f"/proc/{cluster.list_nodes('ingest')[0]['pid']}/status").read_text()
    memory_mib = int(re.findall(r"VmRSS:\s*(\d+)", status)[0]) // 1024
    output = subprocess.run(["du", "-sm", f"{directory}/ingest-0"], capture_output=True, text=True, check=False).stdout
    return f"{memory_mib} MiB resident, {output.split()[0]} MiB on disk, {cluster.read_cpu_seconds('ingest'):.1f} ingest CPU s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--rows-per-second", type=int, default=50_000)
    parser.add_argument("--ttl-seconds", type=int, default=10)
    parser.add_argument("--period-count", type=int, default=12, help="the duration of the feed, in TTLs")
    parser.add_argument("--backlog-row-count", type=int, default=2_000_000)
    arguments, flags = parser.parse_known_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(arguments.binary, directory, ["--frontends=1", *flags]) as cluster,
        psycopg.connect(f"postgres://postgres@{cluster.list_sql_addresses()[0]}", autocommit=True) as client,
    ):
        client.execute(SCHEMA.format(arguments.ttl_seconds).encode())
        started_at = due_at = time.monotonic()
        for _ in range(arguments.period_count):
            max_delay_seconds = 0.0
            for _ in range(arguments.ttl_seconds * INSERTS_PER_SECOND):
                client.execute(INSERT, [arguments.rows_per_second // INSERTS_PER_SECOND])
                row_count, age_seconds = client.execute(STATUS).fetchall()[0]
                max_delay_seconds = max(max_delay_seconds, age_seconds - arguments.ttl_seconds)
                due_at += 1 / INSERTS_PER_SECOND
                time.sleep(max(0, due_at - time.monotonic()))
            print(
                f"{time.monotonic() - started_at:.0f} s: {row_count} rows, at most {max_delay_seconds:.1f} s late",
                end=", ",
            )
            print(format_usage(cluster, directory))
        client.execute("ALTER TABLE scans SET (TTL = seen_at + INTERVAL '1 day')")
        for _ in range(arguments.backlog_row_count // 10_000):
            client.execute(INSERT, [10_000])
        row_count, started_at = query_value(client, STATUS), time.monotonic()
        client.execute("ALTER TABLE scans SET (TTL = seen_at)")
        while query_value(client, STATUS):
            time.sleep(0.05)
        print(f"backlog: {row_count / (time.monotonic() - started_at):.0f} rows/s, {format_usage(cluster, directory)}")


if __name__ == "__main__":
    main()
