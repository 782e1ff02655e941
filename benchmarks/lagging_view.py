#!/usr/bin/env python3
"""Measures reads and writes while one view among healthy ones gets several times the changes that it can process.

The capacity is the commit rate at which the view would use one core. `recomputation` is the time from the creation of
the view to its first answer. Every read is compared with a healthy view, and a subscriber must get each commit's change
at that commit's timestamp. Latencies are `p50/p99/max` in milliseconds. It needs Linux and psycopg.

    benchmarks/lagging_view.py target/release/tidemark
"""

import argparse
import random
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from local_cluster import LocalCluster, format_latencies

HEALTHY_VIEW_COUNT = 10
WRITER_COUNT = 8
READER_COUNT = 8
BATCH_ROW_COUNT = 50
NORMAL_FACTOR = 0.3
READ_PAUSE_SECONDS = 0.02
SLOW_QUERY = (
    "SELECT (sum(version) / 1000)::bigint AS versions, sum((scans.id + version)::bigint * rates.id % 1009) AS cost "
    "FROM scans JOIN rates USING (dock)"
)
HEALTHY_READ = "SELECT " + ", ".join(f"(TABLE healthy_{index})" for index in range(HEALTHY_VIEW_COUNT))
SLOW_READ = "SELECT versions, (TABLE healthy_0) FROM slow"


class Load:
    """The writers of `scans` and the readers."""

    def __init__(self, url: str, written_row_count: int) -> None:
        self.url = url
        self.written_row_count = written_row_count
        self.stop_event = threading.Event()
        self.offered_rate = 4.0
        self.latencies: dict[str, list[float]] = {"slow view": [], "healthy views": [], "write": []}

    def write_scans(self, index: int) -> None:
        first_ids = range(index * BATCH_ROW_COUNT, self.written_row_count, WRITER_COUNT * BATCH_ROW_COUNT)
        due_time = time.monotonic() + index / self.offered_rate
        with psycopg.connect(self.url, autocommit=True) as connection:
            while not self.stop_event.wait(max(0, due_time - time.monotonic())):
                first_id, start_time = random.choice(first_ids), time.monotonic()
                ids = list(range(first_id, first_id + BATCH_ROW_COUNT))
                connection.execute("UPDATE scans SET version = version + 1 WHERE id = ANY(%s::int[])", (ids,))
                self.latencies["write"].append(1e3 * (time.monotonic() - start_time))
                due_time += random.uniform(0.5, 1.5) * WRITER_COUNT / self.offered_rate

    def read_views(self, name: str, sql: str) -> None:
        with psycopg.connect(self.url, autocommit=True) as connection:
            while not self.stop_event.wait(random.uniform(0, 2 * READ_PAUSE_SECONDS)):
                start_time = time.monotonic()
                [row] = connection.execute(sql).fetchall()
                self.latencies[name].append(1e3 * (time.monotonic() - start_time))
                assert len(set(row)) == 1, f"equal views differ: {row}"

    def run_phase(self, label: str, offered_rate: float, duration_seconds: float) -> int:
        """Prints the figures of one phase, and returns its number of commits."""
        self.offered_rate, self.latencies = offered_rate, {name: [] for name in self.latencies}
        time.sleep(duration_seconds)
        commit_count = len(self.latencies["write"])
        rates = f"{commit_count / duration_seconds:.0f} of {offered_rate:.0f} commits/s"
        print(f"{label}: {rates}, {format_latencies(self.latencies)}", flush=True)
        return commit_count


def query_integer(connection: psycopg.Connection, sql: str) -> int:
    return int(connection.execute(sql).fetchall()[0][0])


def create_views(connection: psycopg.Connection, row_count: int) -> None:
    connection.execute("CREATE TABLE scans (id int PRIMARY KEY, dock int, version int)")
    connection.execute("CREATE TABLE rates (id int PRIMARY KEY, dock int)")
    connection.execute(f"INSERT INTO scans SELECT id, id % 10, 0 FROM generate_series(0, {row_count - 1}) id")
    connection.execute("INSERT INTO rates SELECT id, id % 10 FROM generate_series(1, 10000) id")
    for index in range(HEALTHY_VIEW_COUNT):
        connection.execute(f"CREATE MATERIALIZED VIEW healthy_{index} AS SELECT sum(version) FROM scans")
    start_time = time.monotonic()
    connection.execute(f"CREATE MATERIALIZED VIEW slow WITH (PARTITIONS = 1) AS {SLOW_QUERY}")
    connection.execute("TABLE slow")
    print(f"recomputation: {1e3 * (time.monotonic() - start_time):.0f} ms")


def check_changes(connection: psycopg.Connection, start: int) -> None:
    """Compares the changes of the slow view with those of a healthy one, from `start` to the upper of the former."""
    upper = query_integer(connection, "SELECT min(upper) FROM tidemark.frontiers WHERE name = 'slow'")
    actual, expected = (
        sorted(connection.execute(f"SUBSCRIBE ({query}) AS OF {start} UP TO {upper}").fetchall())
        for query in ("SELECT versions FROM slow", "TABLE healthy_0")
    )
    assert actual == expected, "the slow view has other changes than a healthy one"
    print(f"subscription: {len(actual)} equal updates in {upper - start} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--factor", type=float, default=5, help="the offered rate as a multiple of the capacity")
    parser.add_argument("--seconds", type=float, default=60, help="the duration of the overload")
    parser.add_argument("--rows", type=int, default=2400, help="the rows of the table")
    parser.add_argument("--written-rows", type=int, help="the rows that the writers change; by default all")
    options = parser.parse_args()
    flags = ["--coordinators=1", "--frontends=1", "--ingest-workers=1", "--clusters=1"]
    with tempfile.TemporaryDirectory() as directory, LocalCluster(options.binary, directory, flags) as cluster:
        url = f"postgres://postgres@{cluster.list_sql_addresses()[0]}/postgres"
        load, connection = Load(url, options.written_rows or options.rows), psycopg.connect(url, autocommit=True)
        create_views(connection, options.rows)
        for view in ("slow", "healthy_0"):
            connection.execute(f"ALTER MATERIALIZED VIEW {view} SET (RETAIN HISTORY FOR '1h')")
        start = query_integer(connection, "SELECT mz_now()")
        with ThreadPoolExecutor(WRITER_COUNT + READER_COUNT + 1) as executor:
            futures = [executor.submit(load.write_scans, index) for index in range(WRITER_COUNT)]
            futures += [executor.submit(load.read_views, "slow view", SLOW_READ) for _ in range(READER_COUNT)]
            futures.append(executor.submit(load.read_views, "healthy views", HEALTHY_READ))
            try:
                cpu_seconds = cluster.read_cpu_seconds("compute")
                commit_count = load.run_phase("calibration", 10, 5)
                capacity = commit_count / (cluster.read_cpu_seconds("compute") - cpu_seconds)
                load.run_phase("before", NORMAL_FACTOR * capacity, 10)
                load.run_phase("overload", options.factor * capacity, options.seconds)
                load.run_phase("after", NORMAL_FACTOR * capacity, 5)
            finally:
                load.stop_event.set()
            for future in futures:
                future.result()
        check_changes(connection, start)


if __name__ == "__main__":
    main()
