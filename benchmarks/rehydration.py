#!/usr/bin/env python3
"""Measures how long the views of a killed compute worker are unreadable, at replication factor 1.

It installs the freight schema, applies the load, and repeatedly kills one worker with SIGKILL. A gap
lasts from the kill until a strict read of every view of that worker has been answered. It needs psql.

    benchmarks/rehydration.py target/release/tidemark --rows 1000000 --views 76
"""

import argparse
import os
import signal
import subprocess
import tempfile
import time

from local_cluster import LocalCluster


def run_sql(address: str, statements: str) -> str:
    command = ["psql", f"postgres://postgres@{address}/postgres", "-XAtq", "-v", "ON_ERROR_STOP=1"]
    return subprocess.run(command, input=statements, text=True, check=True, stdout=subprocess.PIPE).stdout


def measure_gap(cluster: LocalCluster, address: str, worker_index: int) -> tuple[int, float]:
    """Returns the number of views of one worker, and their gap in seconds."""
    worker = cluster.list_nodes("compute")[worker_index]
    views = run_sql(address, f"SELECT name FROM tidemark.placements WHERE node = '{worker['name']}'").split()
    started_at = time.monotonic()
    os.kill(worker["pid"], signal.SIGKILL)
    run_sql(address, "".join(f"SELECT 1 FROM {view} LIMIT 1;" for view in views))
    return len(views), time.monotonic() - started_at


def run_benchmark(options: argparse.Namespace, cluster: LocalCluster) -> None:
    address = cluster.list_sql_addresses()[0]
    names = ["rows", "views", "changes_per_second", "subscribers"]
    workload = [f"--{name.replace('_', '-')}={getattr(options, name)}" for name in names]
    workload += ["--profile=host", f"--addresses={address}", f"--view-clusters={options.clusters}"]
    workload += ["--reads-per-second=200", "--sessions=40", "--analysts=0", "--seconds=3600"]
    subprocess.run([options.binary, "bench", "install", *workload], check=True)
    load = subprocess.Popen([options.binary, "bench", "run", *workload], stderr=subprocess.DEVNULL)
    try:
        for kill_index in range(options.kills):
            time.sleep(options.interval_seconds)
            view_count, gap_seconds = measure_gap(cluster, address, kill_index % options.clusters)
            print(f"kill {kill_index}: {view_count} views answered after {gap_seconds:.2f} s", flush=True)
    finally:
        load.kill()
        load.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--views", type=int, default=76)
    parser.add_argument("--changes-per-second", type=int, default=50_000)
    parser.add_argument("--subscribers", type=int, default=60)
    parser.add_argument("--clusters", type=int, default=2)
    parser.add_argument("--workers-per-cluster", type=int, default=1)
    parser.add_argument("--kills", type=int, default=3)
    parser.add_argument("--interval-seconds", type=float, default=12)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        topology = [f"--clusters={options.clusters}", f"--workers-per-cluster={options.workers_per_cluster}"]
        with LocalCluster(options.binary, directory, topology) as cluster:
            run_benchmark(options, cluster)


if __name__ == "__main__":
    main()
