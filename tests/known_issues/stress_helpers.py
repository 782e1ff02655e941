"""Helpers for tests of memory and CPU time."""

import os
import sys

IS_CONTROL = "--control" in sys.argv[2:]


def measure_cpu_seconds(cluster, key, connection, *statements):
    """Runs `statements`, and returns the CPU time that the node `key` used meanwhile. It is at least one clock tick."""

    def read_tick_count():
        with open(f"/proc/{cluster.processes[key].pid}/stat") as stat_file:
            return sum(map(int, stat_file.read().rpartition(")")[2].split()[11:13]))

    initial_tick_count = read_tick_count()
    for statement in statements:
        connection.run_query(statement)
    return max(read_tick_count() - initial_tick_count, 1) / os.sysconf("SC_CLK_TCK")


def read_peak_resident_mib(cluster, key):
    with open(f"/proc/{cluster.processes[key].pid}/status") as status_file:
        return next(int(line.split()[1]) for line in status_file if line.startswith("VmHWM")) >> 10
