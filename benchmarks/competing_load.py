"""Processes that compete with a benchmark for every core, in bursts.

Each core gets one pinned process at the default priority. In every period of 100 ms, that process starts one burst at a
uniformly random offset, independently of the other cores. A burst spins until it has used its share of the period in
CPU time, so preempting it does not reduce the load.
"""

import contextlib
import multiprocessing
import os
import random
import time
from collections.abc import Iterator

# At a share of 0.2, a burst lasts for two intervals between cuts and several time slices of the scheduler.
PERIOD_SECONDS = 0.1


def run_bursts(core: int, cpu_share: float, parent_pid: int) -> None:
    """Uses `cpu_share` of `core` until the process `parent_pid` exits."""
    os.sched_setaffinity(0, {core})
    generator = random.Random(core)
    period_start = time.monotonic()
    while os.getppid() == parent_pid:
        burst_start = period_start + generator.uniform(0, PERIOD_SECONDS)
        time.sleep(max(0, burst_start - time.monotonic()))
        cpu_deadline = time.process_time() + cpu_share * PERIOD_SECONDS
        while (remaining_seconds := cpu_deadline - time.process_time()) > 0:
            # Reading the CPU clock enters the scheduler, which would end time slices earlier than a computation does.
            deadline = time.monotonic() + remaining_seconds
            while time.monotonic() < deadline:
                pass
        period_start += PERIOD_SECONDS


@contextlib.contextmanager
def run_competing_load(cpu_share: float) -> Iterator[None]:
    """Uses `cpu_share` of each available core for the duration of a `with` block."""
    if not 0 <= cpu_share <= 1:
        raise ValueError(f"cpu_share {cpu_share} is outside the range 0 to 1")
    cores = os.sched_getaffinity(0) if cpu_share > 0 else set()
    context = multiprocessing.get_context("fork")
    processes = [context.Process(target=run_bursts, args=(core, cpu_share, os.getpid()), daemon=True) for core in cores]
    for process in processes:
        process.start()
    try:
        yield
        if not all(process.is_alive() for process in processes):
            raise RuntimeError("a competing process exited before the end of the measurement")
    finally:
        for process in processes:
            process.terminate()
            process.join()
