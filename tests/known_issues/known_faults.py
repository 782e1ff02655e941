"""Reproduces known bugs on real processes. Usage: known_faults.py BINARY [--control] [CASE...]; by default every case runs.

K17: one coordinator is dead and another restarts. Expected: a write commits within 20 s, because two of three run.
With --control each case omits its trigger.
"""

import concurrent.futures
import sys

import harness
from harness import is_error, log_message

is_control = "--control" in sys.argv


def create_cluster(**options):
    cluster = harness.Cluster(**options)
    cluster.connect_with_retry(socket_timeout=30).run_query(
        "CREATE TABLE t (k int, g int); INSERT INTO t VALUES (1, 1)"
    )
    return cluster


def can_write(cluster, timeout):
    return harness.wait_until(lambda: not is_error(cluster.try_query("INSERT INTO t VALUES (2, 2)")), timeout)


def check_k17():
    cluster = create_cluster()
    cluster.kill_nodes("coordinator-00")
    if not is_control:
        cluster.kill_nodes("coordinator-01")
        cluster.start_node("coordinator-01")
    return not can_write(cluster, 20) and "no write committed within 20 s"


checks = {name[6:].upper(): function for name, function in list(globals().items()) if name.startswith("check_k")}
cases = [name for name in checks if name in sys.argv] or list(checks)
with concurrent.futures.ThreadPoolExecutor(3) as executor:
    results = dict(zip(cases, executor.map(lambda name: checks[name](), cases)))
for name, result in results.items():
    log_message(name, f"VIOLATION: {result}" if result else "passed")
sys.exit(int(any(results.values())))
