#!/usr/bin/env python3
"""Compares the memory of one rollup of a join with that of many, which read different columns of it.

The memory is that of the compute workers' rows and operators, once no view has a private join. Every view is then
compared with its query. It needs psycopg.

    benchmarks/shared_join.py target/release/tidemark
"""

import argparse
import tempfile
import time

import psycopg
from local_cluster import LocalCluster

GROUP_COLUMNS = ["s.customer", "s.carrier", "s.region", "e.dock", "e.status"]
AGGREGATES = ["count(*)", "sum(e.weight)", "avg(e.weight)", "sum(s.price)", "avg(s.price)", "sum(e.weight + s.price)"]
MEMORY_SQL = """
    SELECT sum(bytes) / 1e6, count(DISTINCT name) FILTER (WHERE bytes > 1000000) FROM tidemark.memory
    WHERE node LIKE 'compute%' AND kind IN ('collection', 'view_state')
"""
QUERIES = [
    f"SELECT {column}, {aggregate} FROM shipments s JOIN scans e ON e.shipment = s.id GROUP BY 1"
    for aggregate in AGGREGATES[::-1]
    for column in GROUP_COLUMNS
]


def measure_views(connection: psycopg.Connection, indexes: range) -> None:
    started_at = time.monotonic()
    for index in indexes:
        connection.execute(f"CREATE MATERIALIZED VIEW v{index} AS {QUERIES[index]}".encode())
        connection.execute(f"TABLE v{index}".encode())
    peak_megabytes, join_count = 0, 0
    while join_count != 1:
        time.sleep(1)
        megabytes, join_count = connection.execute(MEMORY_SQL).fetchall()[0]
        peak_megabytes = max(peak_megabytes, megabytes)
    duration = time.monotonic() - started_at
    print(
        f"{indexes.stop} views: {megabytes:.1f} MB after {duration:.0f} s, at most {peak_megabytes:.1f} MB", flush=True
    )
    connection.execute("UPDATE scans SET weight = weight + 1 WHERE id % 100 = 0")
    for index in range(indexes.stop):
        actual, expected = (sorted(connection.execute(sql.encode())) for sql in (f"TABLE v{index}", QUERIES[index]))
        assert actual == expected, f"v{index} differs from its query"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--shipments", type=int, default=100_000)
    parser.add_argument("--scans", type=int, default=300_000)
    options = parser.parse_args()
    flags = ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1", "--workers-per-cluster=1"]
    with tempfile.TemporaryDirectory() as directory, LocalCluster(options.binary, directory, flags) as cluster:
        connection = psycopg.connect(f"postgres://postgres@{cluster.list_sql_addresses()[0]}", autocommit=True)
        for sql in [
            "CREATE TABLE shipments (id bigint PRIMARY KEY, customer int, carrier int, region text, price int)",
            "CREATE TABLE scans (id bigint PRIMARY KEY, shipment bigint, dock int, status text, weight int)",
            (
                "INSERT INTO shipments SELECT id, id % 499, id % 101, 'region ' || id % 7, id % 9973 "
                f"FROM generate_series(0, {options.shipments - 1}) id"
            ),
            (
                f"INSERT INTO scans SELECT id, id % {options.shipments}, id % 211, 'status ' || id % 11, id % 997 "
                f"FROM generate_series(1, {options.scans}) id"
            ),
        ]:
            connection.execute(sql.encode())
        measure_views(connection, range(1))
        measure_views(connection, range(1, len(QUERIES)))


if __name__ == "__main__":
    main()
