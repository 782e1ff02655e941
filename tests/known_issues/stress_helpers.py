"""Helpers for load and memory tests: CPU affinity, memory measurement, bulk loads and paced writers."""

import os
import sys
import threading
import time

from harness import Cluster, is_error, log_message

IS_CONTROL = "--control" in sys.argv[2:]


def get_setting(name, default):
    """Returns the environment variable `name` converted to the type of `default`, or `default`."""
    return type(default)(os.environ.get(name, default))


def read_memory_mib(cluster, key, field="VmRSS"):
    """Returns `field` of /proc/PID/status in MiB, or 0 if the process has exited."""
    try:
        with open(f"/proc/{cluster.processes[key].pid}/status") as status_file:
            return next((int(line.split()[1]) // 1024 for line in status_file if line.startswith(field)), 0)
    except OSError:
        return 0


def read_cpu_seconds(cluster, key):
    try:
        with open(f"/proc/{cluster.processes[key].pid}/stat") as stat_file:
            fields = stat_file.read().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    except OSError:
        return 0


class PinnedCluster(Cluster):
    """A cluster whose nodes run on given CPUs. `cpu_indexes` maps a role or a node name to indexes into the allowed CPUs."""

    def __init__(self, cpu_indexes, **options):
        self.allowed_cpus, self.cpu_indexes = sorted(os.sched_getaffinity(0)), cpu_indexes
        super().__init__(**options)

    def start_node(self, key, *extra_flags):
        indexes = self.cpu_indexes.get(key, self.cpu_indexes.get(key.split("-")[0]))
        if indexes is not None:  # A child process inherits the affinity of the calling thread.
            os.sched_setaffinity(0, {self.allowed_cpus[index % len(self.allowed_cpus)] for index in indexes})
        try:
            super().start_node(key, *extra_flags)
        finally:
            os.sched_setaffinity(0, self.allowed_cpus)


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


def load_rows(connection, table, select_list, row_count, batch_size=50_000):
    """Inserts `select_list` for g = 1 to `row_count`."""
    for first in range(1, row_count + 1, batch_size):
        last = min(first + batch_size - 1, row_count)
        connection.run_query(f"INSERT INTO {table} SELECT {select_list} FROM generate_series({first}, {last}) g")


class PacedWriters:
    """Runs `build_sql(writer_index, sequence_number)` on `writer_count` connections at `statements_per_second` in total."""

    def __init__(self, cluster, build_sql, writer_count, statements_per_second):
        self.cluster, self.build_sql, self.writer_count = cluster, build_sql, writer_count
        self.statements_per_second, self.is_running = statements_per_second, True
        self.commit_count, self.errors = 0, []
        self.threads = [
            threading.Thread(target=self.run_writer, args=(index,), daemon=True) for index in range(writer_count)
        ]
        for thread in self.threads:
            thread.start()

    def run_writer(self, index):
        connection, sequence_number = self.cluster.connect_with_retry(socket_timeout=120), 0
        due_time = time.monotonic() + index / max(self.statements_per_second, 1)
        while self.is_running:
            if not self.statements_per_second or time.monotonic() < due_time:
                time.sleep(0.005)
                continue
            due_time = max(due_time, time.monotonic() - 0.2) + self.writer_count / self.statements_per_second
            sequence_number += 1
            result = connection.try_query(self.build_sql(index, sequence_number))
            if is_error(result):
                self.errors.append(result)
                if result.state.startswith("08"):
                    return
            else:
                self.commit_count += 1

    def stop_writers(self):
        self.is_running = False
        for thread in self.threads:
            thread.join()
