#!/usr/bin/env python3
"""Measures the cores that subscribers of one key each add to a local cluster whose view changes at every cut.

Writers update random keys, of which a tenth have a subscriber. Each subscriber's final row is checked. It needs psql.

    benchmarks/subscriber_cost.py target/release/tidemark --subscribers=8000 --options SNAPSHOT "PROGRESS INTERVAL '1s'"
"""

import argparse
import asyncio
import collections
import random
import resource
import struct
import tempfile
import time

from keyed_subscribers import Connection, open_session, receive_message
from local_cluster import LocalCluster
from other_paths import run_sql

KEYS_PER_SUBSCRIBER = 10
WRITE_INTERVAL_SECONDS = 0.01
WRITER_COUNT = 4
ROLES = ["frontend", "compute"]


def send_query(connection: Connection, sql: str) -> None:
    connection[1].write(struct.pack("!cI", b"Q", 5 + len(sql)) + sql.encode() + b"\0")


async def write_changes(address: str, expected: list[int], writer_index: int, rows_per_write: int) -> None:
    """Updates the keys of `writer_index` until it is cancelled, and records their values in `expected`."""
    connection = await open_session(address)
    while True:
        pause = asyncio.create_task(asyncio.sleep(WRITER_COUNT * WRITE_INTERVAL_SECONDS))
        keys = random.sample(range(writer_index, len(expected), WRITER_COUNT), rows_per_write)
        for key in keys:
            expected[key] += 1
        values = ",".join(f"({key},{expected[key]})" for key in keys)
        send_query(
            connection, f"INSERT INTO loads VALUES {values} ON CONFLICT (id) DO UPDATE SET weight = excluded.weight"
        )
        await receive_message(connection[0], b"Z")
        await pause


async def follow_key(connection: Connection, rows: collections.Counter[int]) -> None:
    """Sums the diffs of each value in `rows`."""
    while True:
        *_, diff, weight = (await receive_message(connection[0], b"d")).split()
        if diff != rb"\N":
            rows[int(weight)] += int(diff)


async def measure_cores(cluster: LocalCluster, expected: list[int], options: argparse.Namespace) -> str:
    address, rows_per_write = cluster.list_sql_addresses()[0], int(options.changes_per_second * WRITE_INTERVAL_SECONDS)
    writers = asyncio.gather(
        *(write_changes(address, expected, index, rows_per_write) for index in range(WRITER_COUNT))
    )
    await asyncio.sleep(3)
    started_at, change_count = time.monotonic(), sum(expected)
    cpu_seconds = {role: cluster.read_cpu_seconds(role) for role in ROLES}
    await asyncio.sleep(options.seconds)
    elapsed = time.monotonic() - started_at
    cores = [f"{role} {(cluster.read_cpu_seconds(role) - cpu_seconds[role]) / elapsed:.2f}" for role in ROLES]
    writers.cancel()
    await asyncio.gather(writers, return_exceptions=True)
    return f"{', '.join(cores)} cores at {(sum(expected) - change_count) / elapsed:.0f} changes/s"


async def run_cases(cluster: LocalCluster, options: argparse.Namespace) -> None:
    expected = [0] * (options.subscribers * KEYS_PER_SUBSCRIBER)
    run_sql(cluster, "CREATE TABLE loads (id int PRIMARY KEY, weight int)")
    run_sql(cluster, f"INSERT INTO loads SELECT id, 0 FROM generate_series(0, {len(expected) - 1}) id")
    run_sql(cluster, "CREATE MATERIALIZED VIEW totals AS SELECT id, sum(weight) AS weight FROM loads GROUP BY id")
    print(f"No subscriber: {await measure_cores(cluster, expected, options)}", flush=True)
    for subscribe_options in options.options:
        subscribers = []
        for key in range(options.subscribers):
            connection, rows = await open_session(cluster.list_sql_addresses()[0]), collections.Counter[int]()
            query = f"SELECT weight FROM totals WHERE id = {key}"
            send_query(connection, f"COPY (SUBSCRIBE ({query}) WITH ({subscribe_options})) TO STDOUT")
            subscribers.append((connection, rows, asyncio.create_task(follow_key(connection, rows))))
        print(f"{subscribe_options}: {await measure_cores(cluster, expected, options)}", flush=True)
        async with asyncio.timeout(60):
            for key, (connection, rows, task) in enumerate(subscribers):
                while rows != collections.Counter([expected[key]]):
                    await asyncio.sleep(0.1)
                task.cancel()
                connection[1].close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--subscribers", type=int, default=8000)
    parser.add_argument("--changes-per-second", type=int, default=20_000)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--options", nargs="+", default=["SNAPSHOT", "PROGRESS INTERVAL '1s'"], help="one case each")
    options = parser.parse_args()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(options.binary, directory, ["--frontends=1"]) as cluster,
    ):
        asyncio.run(run_cases(cluster, options))


if __name__ == "__main__":
    main()
