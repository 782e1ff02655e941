#!/usr/bin/env python3
"""Runs `--mix operations` on a local cluster, and prints where the time of each phase goes.

The phases are the start, the load, the hydration, and the cuts of the steady state. For each, it prints when 50 %, 90 %
and all of the nodes or views had finished, what each role did until the 90 %, and which ones were last. The load runs
twice: without a trace for the latencies, and then under `perf`. Flags that are not listed go to `tidemark bench`.

It needs psql. Unless `--trace-seconds=0`, it also needs perf, nm, root, x86-64 Linux, a release build and 20 GB of memory.

    benchmarks/time_breakdown.py target/release/tidemark --profile=host
"""

import argparse
import bisect
import collections
import contextlib
import datetime
import json
import math
import operator
import os
import pathlib
import re
import socket
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, NamedTuple

from local_cluster import LocalCluster
from perf_trace import (
    SAMPLE_HZ,
    Event,
    SchedulerTrace,
    Window,
    classify_sample,
    install_probes,
    read_events,
    record_trace,
)

ROLES = ("coordinator", "ingest", "compute", "frontend")
MEASURES = ("Dashboard", "SingleView", "WriteAcknowledged", "WriteToProgress", "NoiseFloor", "SchedulerDelay")
HISTOGRAMS = ("wal_write", "log_cut_apply", "view_step", "sql_read", "sql_commit", "sql_throttle_wait")
CONNECT_SECONDS = 8
WALL_CLOCK_OFFSET = time.time() - time.monotonic()


class Hydration(NamedTuple):
    end: float
    start: float
    transfer_ms: int
    view: str
    node: str


class Cut(NamedTuple):
    """The times of one cut. `advances` has the event with which each table and view completed it."""

    commit: float
    publication: float
    advances: dict[str, Event]


def get_quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(share * len(ordered)) - 1)]


def format_quantiles(values: list[float], shares: tuple[float, ...] = (0.5, 0.9, 1)) -> str:
    return "/".join(f"{get_quantile(values, share):.2f}" for share in shares)


def format_largest(values: Mapping[str, float], scale: float, digit_count: int, limit: int = 9) -> str:
    largest = sorted(values.items(), key=lambda item: -item[1])[:limit]
    return ", ".join(
        f"{name} {value * scale:.{digit_count}f}" for name, value in largest if round(value * scale, digit_count)
    )


def measure_median_ms(operation: Callable[[], object], repeat_count: int) -> float:
    durations = []
    for _ in range(repeat_count):
        started_at = time.monotonic()
        operation()
        durations.append(time.monotonic() - started_at)
    return statistics.median(durations) * 1e3


def print_hardware(binary: str, directory: str) -> None:
    """Prints the costs from which the limits are computed. The round trips are between two Python processes."""
    block = os.urandom(64 << 20)
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:

        def append_durably(data: bytes) -> None:
            file.write(data)
            os.fdatasync(file.fileno())

        fsync_ms = measure_median_ms(lambda: append_durably(block[:4096]), 200)
        write_ms = measure_median_ms(lambda: append_durably(block), 5)
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()) as client:
        if (pid := os.fork()) == 0:
            client.close()
            server, buffer = listener.accept()[0], bytearray(1 << 20)
            while byte_count := server.recv_into(buffer):
                if byte_count == 1:
                    server.send(b"x")
            os._exit(0)
        round_trip_ms = measure_median_ms(lambda: (client.send(b"x"), client.recv(1)), 2000)
        send_ms = measure_median_ms(lambda: client.sendall(block), 5)
        client.shutdown(socket.SHUT_WR)
        os.waitpid(pid, 0)
    launch_ms = measure_median_ms(lambda: subprocess.check_output([binary, "--version"]), 9)
    print(
        f"hardware: {len(os.sched_getaffinity(0))} cores, fsync {fsync_ms:.3f} ms, disk {len(block) / write_ms / 1e3:.0f} MB/s, "
        f"round trip {round_trip_ms:.3f} ms, socket {len(block) / send_ms / 1e3:.0f} MB/s, process launch {launch_ms:.1f} ms"
    )


def fetch_metrics(nodes: list[dict[str, Any]]) -> dict[str, float]:
    """Returns all series of `nodes` except histogram buckets, by `NODE SERIES`."""
    values = {}
    for node in nodes:
        with urllib.request.urlopen(f"http://{node['http_address']}/metrics", timeout=30) as response:
            for line in response.read().decode().splitlines():
                if line.startswith(("tidemark_", "process_")) and "_bucket" not in line:
                    series, value = line.rsplit(" ", 1)
                    values[f"{node['name']} {series}"] = float(value)
    return values


def sum_series(values: dict[str, float], fragment: str) -> float:
    return sum(value for series, value in values.items() if fragment in series)


def read_core_ticks() -> list[list[int]]:
    with open("/proc/stat") as file:
        return [list(map(int, line.split()[1:9])) for line in file if re.match(r"cpu\d", line)]


@contextlib.contextmanager
def report_machine_usage(title: str) -> Iterator[None]:
    """Prints how much of a `with` block the cores were idle, and how much their host took."""
    before = read_core_ticks()
    yield
    cores = [list(map(operator.sub, *pair)) for pair in zip(read_core_ticks(), before, strict=True)]
    idle_shares = [(ticks[3] + ticks[4]) / sum(ticks) for ticks in cores]
    print(
        f"machine, {title}: idle {statistics.mean(idle_shares):.1%} (min/median/max core "
        f"{format_quantiles(idle_shares, (0, 0.5, 1))}), stolen {statistics.mean(ticks[7] / sum(ticks) for ticks in cores):.1%}"
    )


def read_thread_seconds(nodes: list[dict[str, Any]]) -> dict[tuple[str, str], tuple[float, float]]:
    """Returns the time on a core and in a run queue, by the role and name of a thread and by its ID."""
    seconds = {}
    for node in nodes:
        for task in pathlib.Path(f"/proc/{node['pid']}/task").iterdir():
            # A thread of the pool can exit meanwhile.
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                name = f"{node['role']}/{(task / 'comm').read_text().strip()}"
                running_ns, runnable_ns = map(int, (task / "schedstat").read_text().split()[:2])
                seconds[name, task.name] = (running_ns / 1e9, runnable_ns / 1e9)
    return seconds


@contextlib.contextmanager
def report_thread_usage(nodes: list[dict[str, Any]]) -> Iterator[None]:
    """Prints the cores of the threads that outlive a `with` block, and the usage of the busiest one of each name."""
    before, started_at = read_thread_seconds(nodes), time.monotonic()
    yield
    seconds = time.monotonic() - started_at
    groups = collections.defaultdict(list)
    for key, (running, runnable) in read_thread_seconds(nodes).items():
        running_before, runnable_before = before.get(key, (0, 0))
        groups[key[0]].append(((running - running_before) / seconds, (runnable - runnable_before) / seconds))
    totals = {name: [sum(column) for column in zip(*threads, strict=True)] for name, threads in groups.items()}
    parts = [
        f"{name} x{len(groups[name])} {running:.1f}+{runnable:.1f} ({max(groups[name])[0]:.2f}+{max(groups[name])[1]:.2f})"
        for name, (running, runnable) in sorted(totals.items(), key=lambda item: -item[1][0])[:7]
    ]
    print(f"threads, cores running+runnable (busiest): {', '.join(parts)}")
    print(f" all: {'+'.join(f'{sum(column):.1f}' for column in zip(*totals.values(), strict=True))}")


def sleep_until(deadline: float) -> None:
    time.sleep(max(0, deadline - time.monotonic()))


def merge_windows(windows: Iterable[Window]) -> list[Window]:
    merged: list[Window] = []
    for start, end in sorted(windows):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(end, merged[-1][1]))
        else:
            merged.append((start, end))
    return merged


def print_shares(title: str, trace: SchedulerTrace, windows: list[Window]) -> None:
    """Prints each role's process states as shares of `windows`, and then its cores by category."""
    seconds = sum(end - start for start, end in windows)
    print(f"shares, {title} ({seconds:.2f} s): % of a process's time | cores")
    for role in (*ROLES, "driver"):
        pids = [pid for pid in trace.roles if trace.roles[pid] == role]
        process_seconds: dict[str, float] = {}
        thread_seconds: dict[str, float] = {"running": 0, "runnable": 0, "blocked": 0}
        for pid in pids:
            trace.processes[pid].add_seconds(windows, process_seconds)
        for tid, thread in trace.threads.items():
            if trace.pids[tid] in pids:
                thread.add_seconds(windows, thread_seconds)
        threads = {state: thread_seconds[state] for state in ("running", "runnable", "blocked")}
        categories = collections.Counter(classify_sample(event.text) for event in trace.list_samples(role, windows))
        print(
            f" {role}: {format_largest(process_seconds, 100 / seconds / len(pids), 0)}"
            f" | {format_largest(threads, 1 / seconds, 2)}; {format_largest(categories, 1 / seconds / SAMPLE_HZ, 2)}"
        )


def print_modules(trace: SchedulerTrace, window: Window) -> None:
    for role in ("ingest", "compute", "frontend"):
        stacks = [event.text for event in trace.list_samples(role, [window]) if classify_sample(event.text) == "user"]
        matches = (re.match(r"\w+ <?(?:tidemark_)?(mi_|_mi_|\w+(?:::\w+)?)", stack) for stack in stacks)
        modules = collections.Counter(match[1].lstrip("_") if match else "unknown" for match in matches)
        print(f" {role} user cores: {format_largest(modules, 1 / (window[1] - window[0]) / SAMPLE_HZ, 2)}")


def list_cuts(events: list[Event], names: dict[int, str]) -> list[Cut]:
    """Returns the cuts that were published within the trace. A sleeping view takes no part in a cut.

    A partition has completed a cut with its first replica, a generation with its last partition, and a view with its
    first generation.
    """
    probes = [
        (event, [int(value) for value in re.findall(r"=(\d+)", event.text)])
        for event in events
        if event.name in ("commit", "publish", "advance", "wake")
    ]
    commits = {values[0]: event.time for event, values in probes if event.name == "commit"}
    publications = [(values[0], event.time) for event, values in probes if event.name == "publish"]
    timestamps = sorted(commits)
    if not timestamps or abs(timestamps[0] / 1e3 - WALL_CLOCK_OFFSET - commits[timestamps[0]]) > 5:
        raise SystemExit("the commit probe recorded no current timestamp: PROBES does not match this build")
    partitions: list[dict[tuple[int, ...], Event]] = [{} for _ in timestamps]
    uppers: dict[tuple[int, ...], int] = {}
    for event, values in probes:
        if event.name in ("advance", "wake"):
            # The field `exchange` is padding in stage 0.
            partition = (*values[:4], values[4] if values[3] else 0)
            previous_upper = uppers.pop((event.pid, *partition), None)
            if event.name == "advance":
                upper = uppers[event.pid, *partition] = values[5]
                first = bisect.bisect_left(timestamps, upper - 1 if previous_upper is None else previous_upper)
                for index in range(first, bisect.bisect_left(timestamps, upper)):
                    partitions[index].setdefault(partition, event)
    cuts = []
    # The first cuts lack the previous uppers, and the last ones their slowest views.
    margin = len(timestamps) // 40 + 2
    for timestamp, completed in list(zip(timestamps, partitions, strict=True))[margin:-margin]:
        generations = {partition[:2]: event for partition, event in completed.items()}
        advances = {names[key[0]]: event for key, event in sorted(generations.items(), key=lambda item: -item[1].time)}
        index = bisect.bisect_left(publications, (timestamp, 0))
        if index < len(publications):
            cuts.append(Cut(commits[timestamp], publications[index][1], advances))
    return cuts


class Benchmark:
    """The phases after the start of `cluster`."""

    def __init__(self, arguments: argparse.Namespace, flags: list[str], cluster: LocalCluster, directory: str) -> None:
        self.arguments, self.cluster, self.directory = arguments, cluster, directory
        self.flags = ["--mix=operations", f"--addresses={','.join(cluster.list_sql_addresses())}", *flags]
        self.nodes = [node for role in ROLES for node in cluster.list_nodes(role)]
        self.roles = {node["pid"]: node["role"] for node in self.nodes}
        self.inputs: dict[str, list[str]] = collections.defaultdict(list)

    def query_rows(self, sql: str) -> list[list[str]]:
        command = ["psql", f"postgresql://postgres@{self.cluster.list_sql_addresses()[0]}", "-XAtc", sql]
        return [line.split("|") for line in subprocess.check_output(command, text=True).splitlines()]

    def start_driver(self, step: str, *flags: str) -> subprocess.Popen[bytes]:
        with open(f"{self.directory}/driver.log", "w") as log:
            driver = subprocess.Popen(
                [self.arguments.binary, "bench", step, *self.flags, *flags], stdout=log, stderr=log
            )
        self.roles = {node["pid"]: node["role"] for node in self.nodes} | {driver.pid: "driver"}
        return driver

    def wait_for_driver(self, driver: subprocess.Popen[bytes]) -> None:
        if driver.wait():
            with open(f"{self.directory}/driver.log") as log:
                raise SystemExit(f"the driver exited with status {driver.returncode}: {log.read()[-1500:]}")

    def search_logs(self, pattern: str) -> list[tuple[float, str, re.Match[str]]]:
        """Returns the time, the node and the match of each log line with `pattern`, earliest first."""
        results = []
        for node in self.nodes:
            with open(f"{self.directory}/logs/{node['name']}.log") as file:
                for line in file:
                    if match := re.search(pattern, line):
                        logged_at = datetime.datetime.fromisoformat(line.split()[0]).timestamp() - WALL_CLOCK_OFFSET
                        results.append((logged_at, node["name"], match))
        return sorted(results, key=lambda result: result[0])

    def report_start(self, started_at: float, ready_at: float) -> Window:
        """Prints the start, and returns its window up to the 90 %."""
        print(f"START: ready after {ready_at - started_at:.2f} s")
        for pattern in ("node: starting", "new leader group=coordinator", "serving the oracle", "node: registered"):
            lines = self.search_logs(pattern)
            delays = [line[0] - started_at for line in lines]
            print(f" {pattern} 50/90/last: {format_quantiles(delays)} s, last {[line[1] for line in lines[-2:]]}")
        return started_at, started_at + get_quantile(delays, 0.9)

    def measure_install(self) -> dict[str, Window]:
        """Prints the load and the hydration, and returns their windows."""
        started_at, driver = time.monotonic(), self.start_driver("install")
        polls = []
        while driver.poll() is None:
            polls.append((time.monotonic(), fetch_metrics(self.cluster.list_nodes("ingest"))))
            time.sleep(0.05)
        finished_at = time.monotonic()
        self.wait_for_driver(driver)
        final = polls[-1][1]
        replicas = sorted(
            (next(at for at, values in polls if values.get(series) == count) - started_at, series, count)
            for series, count in final.items()
            if "log_applied_changes_total" in series and count
        )
        delays = [replica[0] for replica in replicas]
        loaded = next(values for at, values in polls if at - started_at >= delays[-1])
        first_row_at = next(at for at, values in polls if sum_series(values, "log_applied_changes_total"))
        print(
            f"LOAD: first row {first_row_at - started_at:.2f} s, {len(replicas)} log replicas 50/90/last {format_quantiles(delays)} s, "
            f"rows of a replica {min(replica[2] for replica in replicas):.0f} to {max(replica[2] for replica in replicas):.0f}, "
            f"WAL {sum_series(loaded, 'wal_written_bytes') / 1e6:.0f} MB, ingest sent {sum_series(loaded, 'rpc_sent_bytes') / 1e6:.0f} MB, "
            f"received {sum_series(loaded, 'rpc_received_bytes') / 1e6:.0f} MB, last {replicas[-1][1].replace('tidemark_log_applied_changes_total', '')}"
        )
        loaded_at = started_at + delays[-1]
        hydrations: dict[str, Hydration] = {}
        pattern = r"hydrated the view view=public\.(\w+).* transfer_ms=(\d+) total_ms=(\d+)"
        for end, node, match in self.search_logs(pattern):
            hydrations.setdefault(match[1], Hydration(end, end - int(match[3]) / 1e3, int(match[2]), match[1], node))
        views = sorted(hydrations.values())
        ends = [view.end - loaded_at for view in views]
        sent_bytes = sum_series(final, "rpc_sent_bytes") - sum_series(loaded, "rpc_sent_bytes")
        print(
            f"HYDRATION: {len(views)} views 50/90/last {format_quantiles(ends)} s, all read {finished_at - loaded_at:.2f} s, "
            f"builds began {format_quantiles([view.start - loaded_at for view in views])} s, "
            f"took {format_quantiles([view.end - view.start for view in views])} s, "
            f"workers {format_quantiles(list({view.node: view.end - loaded_at for view in views}.values()))} s, "
            f"ingest sent {sent_bytes / 1e6:.0f} MB, view CPU {sum(self.fetch_view_seconds().values()):.1f} s"
        )
        for view in views[-4:]:
            print(
                f" {view.view} on {view.node}: began {view.start - loaded_at:.2f}, "
                f"inputs {view.transfer_ms / 1e3:.2f}, total {view.end - view.start:.2f} s"
            )
        return {
            "load to 90 %": (started_at, started_at + get_quantile(delays, 0.9)),
            "hydration to 90 %": (loaded_at, loaded_at + get_quantile(ends, 0.9)),
            "hydration tail": (loaded_at + get_quantile(ends, 0.9), loaded_at + ends[-1]),
        }

    def fetch_view_seconds(self) -> dict[str, float]:
        rows = self.query_rows("SELECT name, cpu_seconds FROM tidemark.view_statistics")
        return {name: float(seconds or 0) for name, seconds in rows}

    def start_load(self, seconds: int) -> tuple[subprocess.Popen[bytes], float]:
        """Starts the steady load, and returns the driver with the time at which its warmup ends."""
        start_at, warmup_seconds = int(time.time()) + CONNECT_SECONDS, self.arguments.warmup_seconds
        flags = [f"--start-at={start_at}", f"--warmup-seconds={warmup_seconds}", f"--seconds={seconds}"]
        flags += [f"--json={self.directory}/report.json", f"--cluster-json={self.cluster.manifest_path}"]
        return self.start_driver("run", *flags), start_at + warmup_seconds - WALL_CLOCK_OFFSET

    def print_requests(self, title: str, driver: subprocess.Popen[bytes]) -> None:
        self.wait_for_driver(driver)
        with open(f"{self.directory}/report.json") as file:
            report = json.load(file)
        cores = {role: usage["cpu_seconds"] for role, usage in report["usage"].items()}
        print(
            f"{title}: {report['reads_per_second']:.0f} reads/s, {report['changes_per_second']:.0f} changes/s, "
            f"{report['verification']['statement_count']} results checked, errors {str(report['errors'])[:300]}\n"
            f" cores: {format_largest(cores, 1 / report['profile']['seconds'], 2)}; "
            f"server MiB {sum(usage['resident_mib'] for role, usage in report['usage'].items() if role != 'driver')}"
        )
        for measure in MEASURES:
            total = report["latencies"][measure]
            line = f" {measure} p50/p99 {total['p50_ms']}/{total['p99_ms']} ms, {total['failed_count']} failed"
            if timeline := report["timeline"].get(measure):
                seconds = {f"{second}:": value["p99_ms"] or math.inf for second, value in timeline.items()}
                median_ms, worst = statistics.median(seconds.values()), format_largest(seconds, 1, 0, 4)
                line += f"; p99 by second: median {median_ms:.1f}, worst {worst}"
            print(line)

    def measure_requests(self) -> None:
        seconds = self.arguments.seconds
        driver, measured_from = self.start_load(seconds)
        sleep_until(measured_from)
        before = fetch_metrics(self.nodes)
        with report_machine_usage("no trace"), report_thread_usage(self.nodes):
            sleep_until(measured_from + seconds)
        after = fetch_metrics(self.nodes)
        self.print_requests("REQUESTS without a trace", driver)
        deltas = {series: value - before.get(series, 0) for series, value in after.items()}
        means = {
            name: sum_series(deltas, f"{name}_seconds_sum") / max(1, sum_series(deltas, f"{name}_seconds_count"))
            for name in HISTOGRAMS
        }
        print(
            f" per s: {sum_series(deltas, 'tidemark_cuts_total') / seconds:.0f} cuts, "
            f"WAL {sum_series(deltas, 'wal_written_bytes') / seconds / 1e6:.0f} MB, "
            f"sent {sum_series(deltas, 'rpc_sent_bytes') / seconds / 1e6:.0f} MB; mean ms: {format_largest(means, 1e3, 2)}\n"
            f" throttled tables {sum('coordinator-0 tidemark_throttle_rows' in series for series in after)}, "
            f"lagging {sum_series(after, 'coordinator-0 tidemark_lagging_collections'):.0f}, "
            f"splits {sum_series(deltas, 'view_repartitionings'):.0f}, "
            f"operations {sum_series(deltas, 'operations_started'):.0f}, "
            f"cache hits {sum_series(deltas, 'cache_lookups_total{outcome=' + json.dumps('hit')):.0f}"
            f" of {sum_series(deltas, 'cache_lookups_total'):.0f}"
        )

    def measure_cuts(self, trace_path: str) -> None:
        """Traces the cuts with the probes alone, and then also with the scheduler's events."""
        seconds = self.arguments.trace_seconds
        driver, measured_from = self.start_load(2 * seconds + 6)
        sleep_until(measured_from)
        view_seconds = self.fetch_view_seconds()
        with record_trace(f"{trace_path}.probes", has_probes=True, has_scheduler=False), report_machine_usage("probes"):
            time.sleep(seconds)
        view_cores = {name: (total - view_seconds[name]) / seconds for name, total in self.fetch_view_seconds().items()}
        with record_trace(trace_path, has_probes=True, has_scheduler=True), report_machine_usage("all events"):
            window = (time.monotonic(), time.monotonic() + seconds)
            time.sleep(seconds)
        self.print_requests("REQUESTS with the traces", driver)
        names = {int(id): name for id, name in self.query_rows("SELECT id, name FROM tidemark.objects")}
        for view, source in self.query_rows("SELECT id, dependency_id FROM tidemark.dependencies"):
            self.inputs[names[int(view)]].append(names[int(source)])
        print(f"view cores {sum(view_cores.values()):.2f}: {format_largest(view_cores, 1, 3, 5)}")
        self.print_cuts("CUTS with probes", list_cuts(read_events(f"{trace_path}.probes"), names), None)
        events = read_events(trace_path)
        trace = SchedulerTrace(events, self.roles)
        self.print_cuts("CUTS with all events", list_cuts(events, names), trace)
        print_shares("steady state", trace, [window])
        print(
            f" idle cores {trace.idle_core_seconds / seconds:.2f}, beside a runnable thread {trace.usable_core_seconds / seconds:.2f}"
        )
        print_modules(trace, window)

    def list_views(self, cut: Cut) -> list[tuple[str, Event]]:
        """Returns the views of `cut` in the order of their completion."""
        views = [(name, event) for name, event in cut.advances.items() if self.roles[event.pid] == "compute"]
        return sorted(views, key=lambda view: view[1].time)

    def print_cuts(self, title: str, cuts: list[Cut], trace: SchedulerTrace | None) -> None:
        cuts = [cut for cut in cuts if self.list_views(cut)]
        delays: dict[str, list[float]] = collections.defaultdict(list)
        windows = []
        for cut in cuts:
            views = [event for _, event in self.list_views(cut)]
            groups = {
                "tables": [event.time for event in cut.advances.values() if self.roles[event.pid] == "ingest"],
                "views": [event.time for event in views],
                "workers": list({event.pid: event.time for event in views}.values()),
            }
            for group, times in groups.items():
                for share in (0.5, 0.9, 1) if times else ():
                    delays[f"{group} {share:.0%}"].append((get_quantile(times, share) - cut.commit) * 1e3)
            windows.append((cut.commit, get_quantile(groups["views"], 0.9)))
            delays["tail"].append((views[-1].time - windows[-1][1]) * 1e3)
            delays["published"].append((cut.publication - cut.commit) * 1e3)
        view_count = statistics.median(len(self.list_views(cut)) for cut in cuts)
        print(f"{title}: {len(cuts)} cuts of {view_count} views, ms after the commit, p50/p99 of the cuts")
        print(" " + ", ".join(f"{name} {format_quantiles(values, (0.5, 0.99))}" for name, values in delays.items()))
        cuts = sorted(cuts, key=lambda cut: self.list_views(cut)[-1][1].time - cut.commit)
        self.print_last_views("all cuts", cuts, trace)
        self.print_last_views("slowest 1 %", cuts[-math.ceil(len(cuts) / 100) :], trace)
        if trace:
            print_shares("commit to 90 % of the views", trace, merge_windows(windows))

    def print_last_views(self, title: str, cuts: list[Cut], trace: SchedulerTrace | None) -> None:
        """Prints which views were last, and the states of the thread that completed each, from the commit on."""
        node_names = {node["pid"]: node["name"] for node in self.nodes}
        views, workers = collections.Counter[str](), collections.Counter[str]()
        thread_seconds: dict[str, float] = {}
        input_seconds = total_seconds = 0.0
        for cut in cuts:
            name, event = self.list_views(cut)[-1]
            views[name] += 1
            workers[node_names[event.pid]] += 1
            inputs = [cut.advances[source].time for source in self.inputs[name] if source in cut.advances]
            input_seconds += min(event.time, max(inputs, default=cut.commit)) - cut.commit
            total_seconds += event.time - cut.commit
            if trace:
                trace.threads[event.tid].add_seconds([(cut.commit, event.time)], thread_seconds)
        print(
            f" last in {title}, %: {format_largest(views, 100 / len(cuts), 0, 6)}; {format_largest(workers, 100 / len(cuts), 0, 3)}; "
            f"mean ms: inputs {input_seconds / len(cuts) * 1e3:.1f}, done {total_seconds / len(cuts) * 1e3:.1f}"
            + (f"; its thread: {format_largest(thread_seconds, 1e3 / len(cuts), 1)}" if trace else "")
        )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("binary")
    parser.add_argument("--clusters", type=int, default=6, help="compute clusters of two workers each")
    parser.add_argument("--warmup-seconds", type=int, default=20)
    parser.add_argument("--seconds", type=int, default=40, help="the duration of the run without a trace")
    parser.add_argument("--trace-seconds", type=int, default=20, help="the duration of each trace of the cuts")
    arguments, flags = parser.parse_known_args()
    is_traced = arguments.trace_seconds > 0
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="tidemark-time-"))
        # A trace on the cluster's disk would delay its fsyncs.
        trace_path = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")) + "/perf.data"
        print_hardware(arguments.binary, directory)
        with record_trace(trace_path, has_probes=False, has_scheduler=True) if is_traced else contextlib.nullcontext():
            started_at = time.monotonic()
            topology = [f"--clusters={arguments.clusters}", "--ingest-workers=4"]
            cluster = stack.enter_context(LocalCluster(arguments.binary, directory, topology))
            ready_at = time.monotonic()
            benchmark = Benchmark(arguments, flags, cluster, directory)
            windows = {"start to 90 %": benchmark.report_start(started_at, ready_at), **benchmark.measure_install()}
        if is_traced:
            trace = SchedulerTrace(read_events(trace_path), benchmark.roles)
            for title, window in windows.items():
                print_shares(title, trace, [window])
            del trace
        benchmark.measure_requests()
        if is_traced:
            stack.enter_context(install_probes(arguments.binary))
            benchmark.measure_cuts(trace_path)


if __name__ == "__main__":
    main()
