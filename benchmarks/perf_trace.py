"""Records and reads `perf` traces of a local cluster. It needs root on x86-64 Linux. All times are `CLOCK_MONOTONIC`."""

import bisect
import collections
import contextlib
import dataclasses
import itertools
import os
import re
import subprocess
from collections.abc import Iterator

Window = tuple[float, float]

SAMPLE_HZ = 199
PROBE_GROUP = f"tidemark_{os.getpid()}"
PARTITION_FIELDS = "id=+0(%si):u32 generation=+4(%si):u32 index=+8(%si):u32 stage=+12(%si):u16 exchange=+14(%si):u16"
# The symbol and the arguments of each uprobe. The registers and offsets are those of a release build.
PROBES = {
    "commit": ("5Pacer10record_cut17h", "time=%si:u64"),
    "publish": ("6Leader18record_publication17h", "time=%dx:u64"),
    "advance": ("15WorkerFrontiers17advance_partition17h", f"{PARTITION_FIELDS} time=%dx:u64"),
    "wake": ("WorkerFrontiers$GT$18leave_shared_upper17h", PARTITION_FIELDS),
}
# Bit 3 of `common_flags` is set in an interrupt handler, where the current thread is not the cause of the wake-up.
# A `sched_wakeup` that follows no recorded `sched_waking` therefore counts as that of a timer.
SCHEDULER_OPTIONS = [
    "--event=sched:sched_switch",
    "--event=sched:sched_waking",
    "--filter=!(common_flags & 8)",
    "--event=sched:sched_wakeup",
    "--filter=common_flags & 8",
    f"--event=cpu-clock/freq={SAMPLE_HZ},call-graph=fp,name=sample/",
]
# The first pattern that matches a frame of a kernel stack gives its category.
KERNEL_CATEGORIES = [
    ("tracing", re.compile("perf_t|perf_swevent|uprobe|int3")),
    ("paging", re.compile("page_fault|madvise|munmap")),
    ("network", re.compile("sys_send|sys_recv|sock_|tcp_|net_rx")),
    ("disk", re.compile("fsync|ext4|xfs|blk_|pwrite|pread")),
]
EVENT_PATTERN = re.compile(r" *(-?\d+)/(-?\d+) +\[(\d+)\] +([\d.]+): +(\S+): ?(.*)")
SWITCH_PATTERN = re.compile(r"prev_pid=(\d+) .*prev_state=(\S).* next_pid=(\d+)")
WAKING_PATTERN = re.compile(r" pid=(\d+)")


@dataclasses.dataclass
class Timeline:
    """The states of a thread or a process. `states[index]` begins at `times[index]`."""

    times: list[float] = dataclasses.field(default_factory=lambda: [0.0])
    states: list[str] = dataclasses.field(default_factory=lambda: ["idle"])

    def set_state(self, time: float, state: str, waker: str) -> None:
        """Begins `state` at `time`. An idle interval that ends is renamed after `waker`."""
        if state != self.states[-1]:
            if self.states[-1] == "idle":
                self.states[-1] = f"for {waker}"
            self.times.append(time)
            self.states.append(state)

    def add_seconds(self, windows: list[Window], totals: dict[str, float]) -> None:
        """Adds the duration of each state within `windows` to `totals`."""
        for start, end in windows:
            first, last = bisect.bisect(self.times, start), bisect.bisect(self.times, end)
            bounds = [start, *self.times[first:last], end]
            for index, state in enumerate(self.states[first - 1 : last]):
                totals[state] = totals.get(state, 0) + bounds[index + 1] - bounds[index]


@dataclasses.dataclass
class Event:
    time: float
    pid: int
    tid: int
    core: int
    name: str
    text: str


@contextlib.contextmanager
def install_probes(binary: str) -> Iterator[None]:
    symbols = subprocess.check_output(["nm", "--format=just-symbols", binary], text=True).split()
    try:
        for name, (fragment, fields) in PROBES.items():
            matches = [symbol for symbol in symbols if fragment in symbol]
            if len(matches) != 1:
                raise SystemExit(f"{binary} has {len(matches)} symbols that contain {fragment}, expected 1")
            definition = f"{PROBE_GROUP}:{name}={matches[0]} {fields}"
            subprocess.run(["perf", "probe", "-q", "-x", binary, "--no-demangle", "-a", definition], check=True)
        yield
    finally:
        subprocess.run(["perf", "probe", "-q", "-d", f"{PROBE_GROUP}:*"], check=False)


@contextlib.contextmanager
def record_trace(path: str, *, has_probes: bool, has_scheduler: bool) -> Iterator[None]:
    """Records the cores on which this process may run into `path`, for the duration of a `with` block."""
    cores = ",".join(map(str, os.sched_getaffinity(0)))
    command = ["perf", "record", "-q", "-B", "-N", "-m", "32M", "-k", "monotonic", "-C", cores, "-o", path]
    command += [f"--event={PROBE_GROUP}:*"] * has_probes + SCHEDULER_OPTIONS * has_scheduler
    # `perf` starts `cat` once the events are enabled, and stops when `cat` exits.
    with subprocess.Popen([*command, "cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as process:
        assert process.stdin and process.stdout
        process.stdin.write(b"\n")
        if not process.stdout.readline():
            raise SystemExit(f"perf record exited with status {process.wait()}")
        try:
            yield
        finally:
            process.stdin.close()
            process.wait()


def read_events(path: str) -> list[Event]:
    """Returns the events of `path`. The text of a sample is its stack, one frame per line."""
    fields = "pid,tid,cpu,time,event"
    command = ["perf", "script", "-i", path, "--ns", "--no-inline", "--show-lost-events"]
    command += ["-F", f"trace:{fields},trace", "-F", f"sw:{fields},ip,sym"]
    events: list[Event] = []
    lost_count = 0
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, errors="replace") as process:
        assert process.stdout
        for line in process.stdout:
            if line[0] == "\t":
                events[-1].text += line.lstrip()
            elif "PERF_RECORD_LOST" in line:
                lost_count += int(line.split()[-1])
            elif match := EVENT_PATTERN.match(line):
                pid, tid, core, time, name, text = match.groups()
                events.append(Event(float(time), int(pid), int(tid), int(core), name.rpartition(":")[2], text))
    if process.returncode:
        raise SystemExit(f"perf script exited with status {process.returncode}")
    print(f"trace: {len(events)} events, {lost_count} lost")
    return events


def classify_sample(stack: str) -> str:
    if not stack.startswith("ffff"):
        return "user"
    kernel_stack = "\n".join(frame for frame in stack.splitlines() if frame.startswith("ffff"))
    return next((name for name, pattern in KERNEL_CATEGORIES if pattern.search(kernel_stack)), "scheduling")


class SchedulerTrace:
    """The timelines and CPU samples of the processes in `roles`, which maps a process ID to its role.

    A thread is `running`, `runnable` without a core, `blocked` in an uninterruptible wait such as an fsync, or idle.
    A process has the first of these states that one of its threads has.
    """

    def __init__(self, events: list[Event], roles: dict[int, str]) -> None:
        self.roles = roles
        self.pids = {event.tid: event.pid for event in events if event.pid in roles and event.tid > 0}
        self.threads = {tid: Timeline() for tid in self.pids}
        self.processes = {pid: Timeline() for pid in roles}
        self.state_counts = {pid: collections.Counter[str]() for pid in roles}
        self.samples = [event for event in events if event.name == "sample" and event.pid in roles]
        # The integrals of the number of idle cores, and of those that a runnable thread could have used.
        self.idle_core_seconds = self.usable_core_seconds = 0.0
        self.runnable_count = 0
        idle_cores: set[int] = set()
        for previous, event in itertools.pairwise(events):
            self.idle_core_seconds += len(idle_cores) * (event.time - previous.time)
            self.usable_core_seconds += min(len(idle_cores), self.runnable_count) * (event.time - previous.time)
            if event.name == "sched_switch" and (match := SWITCH_PATTERN.search(event.text)):
                (idle_cores.add if match[3] == "0" else idle_cores.discard)(event.core)
                state = {"R": "runnable", "D": "blocked"}.get(match[2], "idle")
                self.set_thread_state(int(match[1]), event.time, state, "unknown")
                self.set_thread_state(int(match[3]), event.time, "running", "unknown")
            elif event.name.startswith("sched_wak") and (match := WAKING_PATTERN.search(event.text)):
                tid = int(match[1])
                if tid in self.threads and self.threads[tid].states[-1] != "running":
                    waker = "timer" if event.name == "sched_wakeup" else roles.get(event.pid, "other")
                    self.set_thread_state(tid, event.time, "runnable", waker)

    def set_thread_state(self, tid: int, time: float, state: str, waker: str) -> None:
        if thread := self.threads.get(tid):
            counts = self.state_counts[self.pids[tid]]
            counts[thread.states[-1]] -= 1
            counts[state] += 1
            self.runnable_count += (state == "runnable") - (thread.states[-1] == "runnable")
            thread.set_state(time, state, waker)
            process_state = next((name for name in ("running", "runnable", "blocked") if counts[name] > 0), "idle")
            self.processes[self.pids[tid]].set_state(time, process_state, waker)

    def list_samples(self, role: str, windows: list[Window]) -> list[Event]:
        """Returns the samples of `role` within `windows`, which must be sorted and disjoint."""
        bounds = [bound for window in windows for bound in window]
        return [
            event for event in self.samples if self.roles[event.pid] == role and bisect.bisect(bounds, event.time) % 2
        ]
