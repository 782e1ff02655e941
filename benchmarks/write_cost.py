#!/usr/bin/env python3
"""Prints the CPU time that each role and each kind of thread spends per row change.

The load has the shape of `hiloft` with one lane: its views, partitions, transactions and interval between cuts, and about
as many views per compute worker. Rows and writers scale with --changes-per-second. There are few reads, and no
serving workers. Each figure is `microseconds per change/context switches per second`.

    benchmarks/write_cost.py target/release/tidemark --changes-per-second 500000
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

from local_cluster import LocalCluster
from sweep import format_flags, format_quantiles, merge_flags

ROLES = ("frontend", "ingest", "compute", "coordinator")
DEFAULT_CLUSTER = "--clusters=6 --workers-per-cluster=6 --ingest-workers=18"
NODE_FLAGS = ["--set=coordinator.tick=20ms", "--set=ingest.threads=2", "--set=compute.threads=2"]
DEFAULT_WORKLOAD = "--profile=hiloft --reads-per-second=1000 --sessions=100 --subscribers=16 --analysts=0"
HILOFT_CHANGES_PER_SECOND, HILOFT_ROW_COUNT, HILOFT_WRITER_COUNT = 1_500_000, 20_000_000, 900


def read_usage(process_ids: list[int]) -> tuple[Counter[str], Counter[str]]:
    """Returns the CPU nanoseconds and the context switches by thread name. Only the total includes ended threads."""
    cpu_ns, switch_counts = Counter[str](), Counter[str]()
    for process_id in process_ids:
        user_ticks, system_ticks = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
        cpu_ns["total"] += (int(user_ticks) + int(system_ticks)) * 10**9 // os.sysconf("SC_CLK_TCK")
        for thread in Path(f"/proc/{process_id}/task").iterdir():
            try:
                name = (thread / "comm").read_text().rstrip("-0123456789\n")
                running_ns, _, switch_count = map(int, (thread / "schedstat").read_text().split())
            except OSError:
                continue
            cpu_ns[name] += running_ns
            switch_counts.update({name: switch_count, "total": switch_count})
    return cpu_ns, switch_counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--changes-per-second", type=int, default=500_000)
    parser.add_argument("--warmup-seconds", type=int, default=5)
    parser.add_argument("--seconds", type=int, default=20, help="a multiple of 20 has its share of bursts")
    parser.add_argument("--cluster", default="", help=f"flags of `tidemark up`, added to {DEFAULT_CLUSTER}")
    parser.add_argument("--workload", default="", help=f"flags of the workload, added to {DEFAULT_WORKLOAD}")
    options = parser.parse_args()
    cluster_flags = format_flags(merge_flags(DEFAULT_CLUSTER, options.cluster)) + NODE_FLAGS
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(options.binary, f"{directory}/data", cluster_flags) as cluster,
    ):
        scale = options.changes_per_second / HILOFT_CHANGES_PER_SECOND
        scaled_workload = (
            f"--changes-per-second={options.changes_per_second} --rows={HILOFT_ROW_COUNT * scale:.0f} "
            f"--writers={HILOFT_WRITER_COUNT * scale:.0f} --warmup-seconds={options.warmup_seconds} "
            f"--seconds={options.seconds} --addresses={','.join(cluster.list_sql_addresses())}"
        )
        flags = format_flags(merge_flags(DEFAULT_WORKLOAD, scaled_workload, options.workload))
        subprocess.run([options.binary, "bench", "install", *flags], check=True, capture_output=True)
        process_ids = {role: [node["pid"] for node in cluster.list_nodes(role)] for role in ROLES}
        command = [options.binary, "bench", "run", *flags, f"--record={directory}/record"]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL):
            time.sleep(options.warmup_seconds)
            start_usage = {role: read_usage(process_ids[role]) for role in ROLES}
            time.sleep(options.seconds)
            end_usage = {role: read_usage(process_ids[role]) for role in ROLES}
        command = [options.binary, "bench", "report", f"{directory}/record", f"--json={directory}/report.json"]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
        report = json.loads(Path(f"{directory}/report.json").read_text())
    change_count = report["changes_per_second"] * options.seconds
    for role in ROLES:
        cpu_ns, switch_counts = (end - start for end, start in zip(end_usage[role], start_usage[role]))
        fields = [
            f"{name}={duration_ns / change_count / 1000:.2f}/{switch_counts[name] // options.seconds}"
            for name, duration_ns in cpu_ns.most_common()
            if duration_ns >= cpu_ns["total"] / 100
        ]
        print(f"{role}:", *fields)
    print(
        f"changes={report['changes_per_second']:.0f}",
        f"write={format_quantiles(report['latencies']['WriteAcknowledged'])}",
        f"failed={sum(report['errors'].values())} checked={report['verification']['statement_count']}",
        f"wrong={sum(report['verification']['violations'].values())}",
    )


if __name__ == "__main__":
    main()
