#!/usr/bin/env python3
"""Compares the dashboards and writes during faults with those of a control run, second by second.

Both runs need one driver process per frontend, each with only that address, and with equal workload flags and a common `--start-at`.

    benchmarks/machine_faults.py report BINARY DIRECTORY    # evaluates the files in DIRECTORY
    benchmarks/machine_faults.py run BINARY DIRECTORY       # first produces them on this machine

    control-N.record, faults-N.record    The `--record` of driver N in each run
    faults.json                          [{"name": "kill frontend", "start": 40, "end": 60, "drivers": [2], "is_zone": false}, ...]

`start` and `end` count the measured seconds, and should include the recovery. `drivers` lists those whose frontend the fault hits; they
are omitted in that interval. A write pause is the longest time from the scheduled start of a batch to its acknowledgment, so it includes
the wait behind earlier batches. The report writes report.json and report.png, and exits with status 1 if a target is missed.

On one machine a node stands for a machine, SIGSTOP for cutting it off, and SIGSTOP for 75 of every 100 ms for a quarter of its CPU time.
Delays and zones need separate machines. The chart needs matplotlib.
"""

import argparse
import functools
import json
import math
import os
import signal
import subprocess
import tempfile
import time
from dataclasses import asdict, dataclass, field
from pathlib import Path

import matplotlib.pyplot as plt
from load_step import run_sql
from local_cluster import LocalCluster
from sweep import format_flags, merge_flags

MAX_P99_RATIO = 2
MAX_DASHBOARD_MS = 250
MAX_WRITE_PAUSE_MS = 1000
MAX_ZONE_WRITE_PAUSE_MS = 3000
LOCAL_FRONTEND_COUNT = 2
# The time that the drivers have to connect.
START_DELAY_SECONDS = 5
WARMUP_SECONDS = 5
# The quantiles of each second, by measure.
Timeline = dict[str, dict[str, dict[str, float | None]]]


@dataclass
class Fault:
    name: str
    start: int
    end: int
    drivers: list[int] = field(default_factory=list)
    is_zone: bool = False


@dataclass
class Second:
    """The figures of the healthy frontends. The latency of a failed request is infinite."""

    p99_ms: float
    control_p99_ms: float
    max_ms: float
    failed_count: float
    write_pause_ms: float
    control_write_pause_ms: float


@functools.cache
def load_timeline(binary: str, directory: Path, run_name: str, omitted_drivers: frozenset[int]) -> Timeline:
    paths = directory.glob(f"{run_name}-*.record")
    selected = [path for path in paths if int(path.stem.rsplit("-", 1)[1]) not in omitted_drivers]
    timeline: Timeline = json.loads(subprocess.check_output([binary, "bench", "timeline", *selected]))
    return timeline


def get_figure(timeline: Timeline, measure: str, second: int, name: str) -> float:
    value = timeline[measure].get(str(second), {}).get(name, 0)
    return math.inf if value is None else value


def load_seconds(binary: str, directory: Path, faults: list[Fault]) -> list[Second]:
    seconds = []
    for second in range(max(fault.end for fault in faults)):
        omitted = frozenset(driver for fault in faults if fault.start <= second < fault.end for driver in fault.drivers)
        faulty, control = (load_timeline(binary, directory, name, omitted) for name in ("faults", "control"))
        if not all(get_figure(timeline, "Dashboard", second, "count") for timeline in (faulty, control)):
            raise SystemExit(f"a run has no dashboard in second {second}")
        seconds.append(
            Second(
                p99_ms=get_figure(faulty, "Dashboard", second, "p99_ms"),
                control_p99_ms=get_figure(control, "Dashboard", second, "p99_ms"),
                max_ms=get_figure(faulty, "Dashboard", second, "max_ms"),
                failed_count=get_figure(faulty, "Dashboard", second, "failed_count"),
                write_pause_ms=get_figure(faulty, "WriteAcknowledged", second, "max_ms"),
                control_write_pause_ms=get_figure(control, "WriteAcknowledged", second, "max_ms"),
            )
        )
    return seconds


def print_fault(fault: Fault, seconds: list[Second]) -> bool:
    """Prints the row of `fault`, given its `seconds`, and returns whether it meets all targets."""
    worst = max(seconds, key=lambda second: second.p99_ms / second.control_p99_ms)
    slow_count = sum(second.p99_ms > MAX_P99_RATIO * second.control_p99_ms for second in seconds)
    max_ms, pause_ms = max(second.max_ms for second in seconds), max(second.write_pause_ms for second in seconds)
    failed_count = sum(second.failed_count for second in seconds)
    checks = {
        "p99": slow_count > 0 and not fault.is_zone,
        "slowest": max_ms > MAX_DASHBOARD_MS and not fault.is_zone,
        "failures": failed_count > 0,
        "write pause": pause_ms > (MAX_ZONE_WRITE_PAUSE_MS if fault.is_zone else MAX_WRITE_PAUSE_MS),
    }
    misses = ", ".join(name for name, is_missed in checks.items() if is_missed)
    print(
        f"| {fault.name} | {worst.p99_ms:.1f}, {worst.control_p99_ms:.1f} | {slow_count} of {len(seconds)} "
        f"| {max_ms:.0f} | {failed_count:.0f} | {pause_ms:.0f} | {misses or 'none'} |"
    )
    return not misses


def plot_seconds(seconds: list[Second], faults: list[Fault], path: Path) -> None:
    figure, column = plt.subplots(2, figsize=(11, 6), layout="constrained", sharex=True)
    labels = {"p99_ms": "dashboard p99 (ms)", "write_pause_ms": "slowest write (ms)"}
    for axes, (name, label) in zip(column, labels.items(), strict=True):
        values = [getattr(second, name) for second in seconds]
        axes.plot([getattr(second, f"control_{name}") for second in seconds], color="gray", label="control")
        axes.plot(values, label="faults")
        for index in (index for index, value in enumerate(values) if math.isinf(value)):
            axes.axvline(index, color="red")
        for index, fault in enumerate(faults):
            axes.axvspan(fault.start, fault.end, color="orange", alpha=0.08 + index % 2 * 0.08, linewidth=0)
        axes.set(ylabel=label, yscale="log")
    centers = [(fault.start + fault.end) / 2 for fault in faults]
    column[0].secondary_xaxis("top").set_xticks(centers, [fault.name for fault in faults], rotation=30, ha="left")
    column[0].legend()
    column[1].set(xlabel="second; a red line marks failed requests")
    figure.savefig(path, dpi=80)


def write_report(binary: str, directory: Path) -> bool:
    """Returns whether every fault meets its targets, and every recomputed answer is right."""
    faults = [Fault(**fault) for fault in json.loads((directory / "faults.json").read_text())]
    seconds = load_seconds(binary, directory, faults)
    print(
        "| Fault | Worst p99, control in ms | Seconds above 2x | Slowest in ms | Failed | Write pause in ms | Missed |"
    )
    print("|---|--:|--:|--:|--:|--:|---|")
    results = [print_fault(fault, seconds[fault.start : fault.end]) for fault in faults]
    rows = [{name: None if math.isinf(value) else value for name, value in asdict(row).items()} for row in seconds]
    (directory / "report.json").write_text(json.dumps({"faults": list(map(asdict, faults)), "seconds": rows}))
    plot_seconds(seconds, faults, directory / "report.png")
    command = [binary, "bench", "report", *map(str, directory.glob("faults-*.record"))]
    return subprocess.run(command, stdout=subprocess.DEVNULL, check=False).returncode == 0 and all(results)


def inject_fault(kind: str, pid: int, duration_seconds: int) -> None:
    if kind == "kill":
        os.kill(pid, signal.SIGKILL)
        return
    end_time = time.monotonic() + duration_seconds
    while time.monotonic() < end_time:
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(duration_seconds if kind == "pause" else 0.075)
        finally:
            os.kill(pid, signal.SIGCONT)
        time.sleep(0.025)


def find_target_pid(cluster: LocalCluster, role: str) -> int:
    """Returns the process of the first node of `role`, or of the leading coordinator."""
    leaders = run_sql(cluster.list_sql_addresses()[-1], "SELECT name FROM tidemark.nodes WHERE is_leader")
    return int(max(cluster.list_nodes(role), key=lambda node: [node["name"]] in leaders)["pid"])


def run_load(options: argparse.Namespace, run_name: str, faults: list[Fault], seconds: int) -> None:
    flags = f"--frontends={LOCAL_FRONTEND_COUNT} --ingest-workers=4 --clusters=1 --workers-per-cluster=4"
    flags += f" --replication-factor=2 --serving-workers=2 --restart-delay={options.fault_seconds}s"
    defaults = "--mix=operations --rows=100000 --views=30 --changes-per-second=5000 --batch-changes=100"
    defaults += f" --reads-per-second=1000 --analysts=0 --warmup-seconds={WARMUP_SECONDS} --seconds={seconds}"
    workload = format_flags(merge_flags(defaults, options.workload))
    with tempfile.TemporaryDirectory() as directory, LocalCluster(options.binary, directory, flags.split()) as cluster:
        addresses = cluster.list_sql_addresses()
        subprocess.run([options.binary, "bench", "install", f"--addresses={addresses[0]}", *workload], check=True)
        start_time = int(time.time()) + START_DELAY_SECONDS
        command = [options.binary, "bench", "run", f"--start-at={start_time}", f"--process-count={len(addresses)}"]
        drivers = []
        for index, address in enumerate(addresses):
            record_path = options.directory / f"{run_name}-{index}.record"
            own_flags = [f"--addresses={address}", f"--process-index={index}", f"--record={record_path}"]
            drivers.append(subprocess.Popen([*command, *workload, *own_flags]))
        for fault in faults:
            kind, role = fault.name.split()
            time.sleep(max(0, start_time + WARMUP_SECONDS + fault.start - time.time()))
            inject_fault(kind, find_target_pid(cluster, role), options.fault_seconds)
        exit_codes = [driver.wait() for driver in drivers]
        if any(exit_codes):
            raise SystemExit(f"a driver of the {run_name} run has failed")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=["run", "report"])
    parser.add_argument("binary")
    parser.add_argument("directory", type=Path)
    parser.add_argument("--fault-seconds", type=int, default=8, help="the duration of a fault, and of the recovery")
    parser.add_argument("--workload", default="", help="further flags of the workload")
    options = parser.parse_args()
    if options.command == "run":
        faults: list[Fault] = []
        for role in ("coordinator", "ingest", "compute", "serving", "frontend"):
            for kind in ("kill", "pause", "starve"):
                start, drivers = faults[-1].end if faults else 0, [0] if role == "frontend" else []
                faults.append(Fault(f"{kind} {role}", start, start + 2 * options.fault_seconds, drivers))
        options.directory.mkdir(parents=True, exist_ok=True)
        (options.directory / "faults.json").write_text(json.dumps(list(map(asdict, faults))))
        run_load(options, "control", [], faults[-1].end)
        run_load(options, "faults", faults, faults[-1].end)
    raise SystemExit(0 if write_report(options.binary, options.directory) else 1)


if __name__ == "__main__":
    main()
