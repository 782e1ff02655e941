#!/usr/bin/env python3
"""Raises the write rate of `--mix operations` at once, and prints what dashboards and the placement do around that step.

The ingest workers get a third of the available cores, and all other nodes and the driver the rest, so that snapshots
compete with writes as they do on separate machines. Rows, rates and workers grow with the number of cores.

On the `hiloft` layout, the step makes about 15 views so expensive that the coordinator splits them. One machine cannot
carry that rate, so the script sets `PARTITIONS` on the most expensive views at the step. `--split-views=0` is the control
run, which leaves all decisions to the coordinator. It needs Linux, psql and at least 3 cores.

Each line covers WINDOW_SECONDS and has the latencies of its worst second, in milliseconds. A split counts when it takes
over, and a move or a rebuild when its replica is placed.

    benchmarks/load_step.py target/release/tidemark
"""

import argparse
import collections
import contextlib
import json
import math
import os
import subprocess
import tempfile
import time
from typing import Any

from local_cluster import LocalCluster
from sweep import format_flags, format_latency, merge_flags

WINDOW_SECONDS = 5
POLL_SECONDS = 1
SPLIT_PARTITION_COUNT = 4
# The partitions of each collection, each with one of its nodes.
Placements = dict[str, set[tuple[str, str]]]
# The number of splits, of moves or of the CPU milliseconds of the ingest workers, by the index of the window.
EventCounts = collections.Counter[tuple[int, str]]


def pin_process(pid: int, cores: list[int]) -> None:
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_id), cores)


def run_sql(address: str, sql: str) -> list[list[str]]:
    """Returns the rows of `sql`, or none if it fails."""
    command = ["psql", f"postgres://postgres@{address}/postgres", "-XAtq"]
    output = subprocess.run(command, input=sql, capture_output=True, text=True, check=False).stdout
    return [line.split("|") for line in output.splitlines()]


def fetch_placements(address: str) -> Placements:
    placements: Placements = {}
    for name, partition, node in run_sql(address, "SELECT name, partition, node FROM tidemark.placements"):
        placements.setdefault(name, set()).add((partition, node))
    return placements


def run_phase(command: list[str], cluster: LocalCluster, sql: str) -> EventCounts:
    """Runs the driver `command` and after the first window `sql`, and counts the changes of the placement meanwhile."""
    counts: EventCounts = collections.Counter()
    address = cluster.list_sql_addresses()[0]
    placements, start_time = fetch_placements(address), time.monotonic()
    cpu_seconds = cluster.read_cpu_seconds("ingest")
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as driver:
        while driver.returncode is None:
            if sql and time.monotonic() > start_time + WINDOW_SECONDS:
                run_sql(address, sql)
                sql = ""
            # Each sample covers the time since the previous one.
            window = int(max(0, time.monotonic() - start_time - POLL_SECONDS / 2)) // WINDOW_SECONDS
            previous_cpu_seconds, cpu_seconds = cpu_seconds, cluster.read_cpu_seconds("ingest")
            counts[window, "cpu_ms"] += round(1000 * (cpu_seconds - previous_cpu_seconds))
            for name, replicas in fetch_placements(address).items():
                previous = placements.get(name, replicas)
                if dict(previous).keys() == dict(replicas).keys():
                    counts[window, "moves"] += len(replicas - previous)
                else:
                    counts[window, "splits"] += 1
                placements[name] = replicas
            with contextlib.suppress(subprocess.TimeoutExpired):
                driver.wait(POLL_SECONDS - (time.monotonic() - start_time) % POLL_SECONDS)
    return counts


def format_worst(seconds: list[dict[str, Any]], quantile: str) -> str:
    latencies = (math.inf if second[quantile] is None else second[quantile] for second in seconds)
    return format_latency(max(latencies, default=math.inf))


def print_phase(report: dict[str, Any], counts: EventCounts) -> None:
    print("second  dashboard p50     p99  failed  write p99  splits  moves  ingest cores")
    for window in range(math.ceil(report["profile"]["seconds"] / WINDOW_SECONDS)):
        dashboards, writes = (
            [value for second, value in report["timeline"][measure].items() if int(second) // WINDOW_SECONDS == window]
            for measure in ("Dashboard", "WriteAcknowledged")
        )
        print(
            f"{window * WINDOW_SECONDS:6} {format_worst(dashboards, 'p50_ms'):>14} "
            f"{format_worst(dashboards, 'p99_ms'):>7} {sum(second['failed_count'] for second in dashboards):7} "
            f"{format_worst(writes, 'p99_ms'):>10} {counts[window, 'splits']:7} {counts[window, 'moves']:6} "
            f"{counts[window, 'cpu_ms'] / 1000 / WINDOW_SECONDS:13.2f}"
        )
    dashboard = report["latencies"]["Dashboard"]
    split_count, move_count = (sum(counts[key] for key in counts if key[1] == name) for name in ("splits", "moves"))
    print(
        f"offered={report['profile']['changes_per_second']} admitted={report['changes_per_second']:.0f} "
        f"dashboard={format_latency(dashboard['p50_ms'])}/{format_latency(dashboard['p99_ms'])} "
        f"failed={dashboard['failed_count']}/{dashboard['count']} splits={split_count} moves={move_count} "
        f"wrong={sum(report['verification']['violations'].values())}",
        *(
            f"{role}={usage['cpu_seconds'] / report['profile']['seconds']:.1f}"
            for role, usage in report["usage"].items()
        ),
        end="\n\n",
        flush=True,
    )


def main() -> None:
    cores = sorted(os.sched_getaffinity(0))
    core_count = len(cores)
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--low-rate", type=int, default=8_000 * core_count, help="changes/s before the step")
    parser.add_argument("--high-rate", type=int, default=22_000 * core_count, help="changes/s after the step")
    parser.add_argument("--low-seconds", type=int, default=15)
    parser.add_argument("--high-seconds", type=int, default=60)
    parser.add_argument("--split-views", type=int, default=15, help="the number of views that are split at the step")
    parser.add_argument("--ingest-cores", type=int, default=core_count // 3)
    parser.add_argument("--cluster", default="", help="further flags of `tidemark up`")
    parser.add_argument("--workload", default="", help="further flags of the workload")
    options = parser.parse_args()
    if not 0 < options.ingest_cores < core_count:
        parser.error(f"--ingest-cores={options.ingest_cores} is not between 1 and {core_count - 1}")
    os.sched_setaffinity(0, cores[options.ingest_cores :])
    # Cuts are about this far apart on separate machines.
    cluster_flags = "--set=coordinator.tick=25ms --frontends=1 --replication-factor=2"
    cluster_flags += f" --clusters=1 --workers-per-cluster={max(2 * SPLIT_PARTITION_COUNT, core_count // 4 * 2)}"
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(
            options.binary, f"{directory}/data", format_flags(merge_flags(cluster_flags, options.cluster))
        ) as cluster,
    ):
        for node in cluster.list_nodes("ingest"):
            pin_process(node["pid"], cores[: options.ingest_cores])
        address = cluster.list_sql_addresses()[0]
        defaults = (
            f"--mix=operations --addresses={address} --rows={500_000 * core_count} --writers={8 * core_count} "
            f"--batch-changes=1000 --reads-per-second={50 * core_count} --analysts=0 --warmup-seconds=0 "
            "--check-interval-ms=10000"
        )
        workload = format_flags(merge_flags(defaults, options.workload))
        subprocess.run([options.binary, "bench", "install", *workload], check=True)
        split_sql = (
            f"SELECT 'ALTER MATERIALIZED VIEW ' || name || ' SET (PARTITIONS = {SPLIT_PARTITION_COUNT})' "
            f"FROM tidemark.view_statistics ORDER BY cpu_seconds DESC LIMIT {options.split_views} \\gexec"
        )
        phases: list[tuple[str, EventCounts]] = []
        for rate, seconds in (options.low_rate, options.low_seconds), (options.high_rate, options.high_seconds):
            record_path = f"{directory}/record-{len(phases)}"
            command = [options.binary, "bench", "run", *workload, f"--changes-per-second={rate}"]
            command += [f"--seconds={seconds}", f"--record={record_path}", f"--cluster-json={cluster.manifest_path}"]
            phases.append((record_path, run_phase(command, cluster, split_sql if phases else "")))
        sql = "SELECT partitions, count(*) FROM tidemark.view_statistics GROUP BY 1 ORDER BY 1"
        print("views by their final number of partitions:", dict(run_sql(address, sql)))
        for record_path, counts in phases:
            if not os.path.exists(record_path):
                raise SystemExit(f"the driver failed; changes of the placement by window: {dict(+counts)}")
            command = [options.binary, "bench", "report", record_path, f"--json={record_path}.json"]
            subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
            with open(f"{record_path}.json") as file:
                print_phase(json.load(file), counts)


if __name__ == "__main__":
    main()
