"""Helpers for tests of memory and CPU time."""

import os
import sys
import threading
import time

from harness import log_message

IS_CONTROL = "--control" in sys.argv[2:]


def read_memory_mib(cluster, key, field="VmRSS"):
    """Returns `field` of /proc/PID/status in MiB, or 0 if the process has exited."""
    try:
        with open(f"/proc/{cluster.processes[key].pid}/status") as status_file:
            return next((int(line.split()[1]) // 1024 for line in status_file if line.startswith(field)), 0)
    except OSError:
        return 0


def measure_cpu_seconds(cluster, key, connection, *statements):
    """Runs `statements`, and returns the CPU time that the node `key` used meanwhile. It is at least one clock tick."""

    def read_tick_count():
        with open(f"/proc/{cluster.processes[key].pid}/stat") as stat_file:
            return sum(map(int, stat_file.read().rpartition(")")[2].split()[11:13]))

    initial_tick_count = read_tick_count()
    for statement in statements:
        connection.run_query(statement)
    return max(read_tick_count() - initial_tick_count, 1) / os.sysconf("SC_CLK_TCK")


class MemoryCap:
    """Sends SIGKILL to a node whose resident memory exceeds `limit_mib`, like the OOM killer of a memory cgroup."""

    def __init__(self, cluster, keys, limit_mib, restart_delay_seconds=None):
        self.cluster, self.keys, self.limit_mib = cluster, keys, limit_mib
        self.restart_delay_seconds, self.kills, self.peak_mib = restart_delay_seconds, [], dict.fromkeys(keys, 0)
        self.is_running, self.restart_times = True, {}
        self.thread = threading.Thread(target=self.monitor_nodes, daemon=True)
        self.thread.start()

    def monitor_nodes(self):
        while self.is_running:
            for key in self.keys:
                if key not in self.cluster.processes:
                    return
                if self.restart_times.get(key, float("inf")) < time.monotonic():
                    del self.restart_times[key]
                    self.cluster.start_node(key)
                resident_mib = read_memory_mib(self.cluster, key)
                self.peak_mib[key] = max(self.peak_mib[key], resident_mib)
                if resident_mib > self.limit_mib:
                    self.cluster.kill_nodes(key)
                    self.kills.append(key)
                    log_message(f"{key} was killed at {resident_mib} MiB, above the cap of {self.limit_mib} MiB")
                    if self.restart_delay_seconds is not None:
                        self.restart_times[key] = time.monotonic() + self.restart_delay_seconds
            time.sleep(0.02)

    def stop_monitor(self):
        self.is_running = False
        self.thread.join()
