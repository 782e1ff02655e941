#!/usr/bin/env python3
"""Times the first row of many subscriptions to one key each of a large indexed view, on an otherwise idle local cluster.

The subscribers connect first, start at a constant rate, and stay open. Each snapshot is checked. It needs psql.

    benchmarks/keyed_subscribers.py target/release/tidemark --rows=1000000 --subscribers=800 --start-seconds 1 0
"""

import argparse
import asyncio
import statistics
import struct
import tempfile
import time

from local_cluster import LocalCluster
from other_paths import ROWS_PER_COPY, run_sql

ROWS_PER_KEY = 100
PROTOCOL_VERSION = 3 << 16

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


async def receive_message(reader: asyncio.StreamReader, expected_tag: bytes) -> bytes:
    """Returns the body of the next message with `expected_tag`."""
    while True:
        tag, length = struct.unpack("!cI", await reader.readexactly(5))
        body = await reader.readexactly(length - 4)
        if tag == b"E":
            raise RuntimeError(body)
        if tag == expected_tag:
            return body


async def open_session(address: str) -> Connection:
    host, port = address.rsplit(":", 1)
    reader, writer = await asyncio.open_connection(host, int(port))
    parameters = b"user\0postgres\0\0"
    writer.write(struct.pack("!II", 8 + len(parameters), PROTOCOL_VERSION) + parameters)
    await receive_message(reader, b"Z")
    return reader, writer


async def time_first_row(connection: Connection, key: int, delay_seconds: float) -> tuple[float, bytes]:
    """Subscribes to `key` after `delay_seconds`. Returns the milliseconds until the first row, and that row."""
    reader, writer = connection
    await asyncio.sleep(delay_seconds)
    sql = f"COPY (SUBSCRIBE (SELECT id FROM open_loads WHERE customer = {key})) TO STDOUT\0".encode()
    started_at = time.perf_counter()
    writer.write(struct.pack("!cI", b"Q", 4 + len(sql)) + sql)
    row = await receive_message(reader, b"d")
    return (time.perf_counter() - started_at) * 1000, row


async def run_subscribers(address: str, subscriber_count: int, start_seconds: float) -> list[float]:
    connections = [await open_session(address) for _ in range(subscriber_count)]
    results = await asyncio.gather(
        *(
            time_first_row(connection, key, start_seconds * key / subscriber_count)
            for key, connection in enumerate(connections)
        )
    )
    for key, ((reader, writer), (_, first_row)) in enumerate(zip(connections, results)):
        rows = [first_row] + [await receive_message(reader, b"d") for _ in range(ROWS_PER_KEY - 1)]
        ids = sorted(int(row.split(b"\t")[2]) for row in rows)
        assert ids == list(range(key * ROWS_PER_KEY, (key + 1) * ROWS_PER_KEY)), f"key {key} has the rows {ids}"
        writer.close()
    return [latency_ms for latency_ms, _ in results]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--subscribers", type=int, default=800)
    parser.add_argument("--start-seconds", type=float, nargs="+", default=[1, 0], help="0 starts all at once")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, LocalCluster(options.binary, directory, []) as cluster:
        run_sql(cluster, "CREATE TABLE loads (id bigint PRIMARY KEY, customer bigint, weight int)")
        for first_id in range(0, options.rows, ROWS_PER_COPY):
            ids = f"generate_series({first_id}, {min(first_id + ROWS_PER_COPY, options.rows) - 1})"
            run_sql(cluster, f"INSERT INTO loads SELECT id, id / {ROWS_PER_KEY}, 1 FROM {ids} id")
        run_sql(cluster, "CREATE MATERIALIZED VIEW open_loads AS SELECT * FROM loads WHERE weight > 0")
        run_sql(cluster, "CREATE INDEX ON open_loads (customer); SELECT count(*) FROM open_loads")
        # The index is built in the background.
        time.sleep(3)
        for start_seconds in options.start_seconds:
            earlier_cpu_seconds = cluster.read_cpu_seconds("compute", "frontend")
            address = cluster.list_sql_addresses()[0]
            latencies_ms = asyncio.run(run_subscribers(address, options.subscribers, start_seconds))
            print(
                f"{options.subscribers} subscribers within {start_seconds:g} s: first row after "
                f"{statistics.median(latencies_ms):.1f} ms (median), {max(latencies_ms):.1f} ms (maximum), "
                f"{cluster.read_cpu_seconds('compute', 'frontend') - earlier_cpu_seconds:.2f} s of CPU time",
                flush=True,
            )


if __name__ == "__main__":
    main()
