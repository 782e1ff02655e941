#!/usr/bin/env python3
"""Measures one large COPY and one large DELETE: their time, the frontend's memory, and the latency of another table's users.

The large table has an aggregate view with a subscriber, and shares its log with the other table. It needs Linux and psycopg.

    benchmarks/large_copy.py target/release/tidemark --megabytes 500
"""

import argparse
import itertools
import multiprocessing
import re
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import psycopg
from local_cluster import LocalCluster, format_latencies

ROW_BYTES = 200
SCHEMA = """
CREATE TABLE archive (id bigint PRIMARY KEY, dock int, note text);
CREATE MATERIALIZED VIEW archive_totals AS SELECT dock, count(*) FROM archive GROUP BY dock;
CREATE TABLE docks (id int PRIMARY KEY, load int);
CREATE MATERIALIZED VIEW dashboard AS SELECT sum(load) FROM docks"""
PROBES = {
    "read": b"SELECT * FROM dashboard",
    "write": b"INSERT INTO docks VALUES (1, (random() * 1000)::int) ON CONFLICT (id) DO UPDATE SET load = excluded.load",
}


def measure_probe(url: str, name: str, stop_path: Path) -> list[float]:
    """Returns the milliseconds of each run of a probe, until `stop_path` exists."""
    latencies = []
    with psycopg.connect(url, autocommit=True) as client:
        while not stop_path.exists():
            started_at = time.monotonic()
            client.execute(PROBES[name])
            latencies.append(1000 * (time.monotonic() - started_at))
            time.sleep(0.005)
    return latencies


def run_phase(url: str, phase: str, row_count: int) -> None:
    with psycopg.connect(url, autocommit=True) as client:
        if phase == "idle":
            time.sleep(5)
        elif phase == "DELETE":
            client.execute("DELETE FROM archive WHERE id < 1000000")
        else:
            with client.cursor().copy("COPY archive FROM STDIN") as copy:
                note = "n" * (ROW_BYTES - 12)
                for start, end in itertools.pairwise([*range(0, row_count, 5000), row_count]):
                    copy.write("".join(f"{key}\t{key % 100}\t{note}\n" for key in range(start, end)))
        client.execute("SELECT sum(count) FROM archive_totals")


def read_peak_mebibytes(pid: int) -> int:
    return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) // 1024


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--megabytes", type=int, default=500)
    arguments, flags = parser.parse_known_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(arguments.binary, directory, ["--frontends=1", *flags]) as cluster,
        ProcessPoolExecutor(len(PROBES), multiprocessing.get_context("spawn")) as pool,
    ):
        url = f"postgres://postgres@{cluster.list_sql_addresses()[0]}"
        subprocess.run(["psql", url, "--quiet", "-c", SCHEMA], check=True)
        subscriber = subprocess.Popen(
            ["psql", url, "-c", "COPY (SUBSCRIBE archive_totals) TO STDOUT"], stdout=subprocess.DEVNULL
        )
        for phase in ["idle", "COPY", "DELETE"]:
            stop_path, started_at = Path(directory) / phase, time.monotonic()
            probes = {name: pool.submit(measure_probe, url, name, stop_path) for name in PROBES}
            try:
                run_phase(url, phase, arguments.megabytes * 1_000_000 // ROW_BYTES)
            finally:
                stop_path.touch()
            peaks = {role: read_peak_mebibytes(cluster.list_nodes(role)[0]["pid"]) for role in ["frontend", "ingest"]}
            print(f"{phase}: {time.monotonic() - started_at:.1f} s, peak MiB {peaks}", end=", p50/p99/max in ms: ")
            print(format_latencies({name: probe.result() for name, probe in probes.items()}))
        if subscriber.poll() is not None:
            raise SystemExit("the subscriber has failed")
        subscriber.terminate()


if __name__ == "__main__":
    main()
