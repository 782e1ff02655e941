"""Helpers that the scripts of this directory share."""

import atexit
import os
import re
import subprocess
import sys
import threading
import time

from harness import is_error, log_message

IS_CONTROL = "--control" in sys.argv[2:]


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def list_exited_nodes(cluster):
    return [key for key, process in cluster.processes.items() if process.poll() is not None]


def grep_log(cluster, key, pattern):
    return [line[:400] for line in cluster.read_log(key).splitlines() if re.search(pattern, line)]


def query_with_retry(cluster, sql, timeout, index=0, statement_timeout=2):
    """Repeats `sql` until it succeeds. Returns its rows, or the last SqlError after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while is_error(result := cluster.try_query(sql, index, statement_timeout)) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result


def restart_exited_nodes(cluster):
    """Starts each node whose process has exited, as a service manager does, and returns their keys."""
    keys = list_exited_nodes(cluster)
    cluster.kill_nodes(*keys)
    cluster.start_nodes(*keys)
    return keys


def mount_tmpfs(directory, size_mib):
    """Mounts a tmpfs on `directory` until the process exits."""
    os.makedirs(directory, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", directory], check=True)
    atexit.register(subprocess.run, ["umount", "-l", directory])


def exit_with_verdict(violations):
    for violation in violations:
        log_message("VIOLATION:", violation)
    log_message("the bug showed" if violations else "the bug did not show")
    sys.exit(1 if violations else 0)
