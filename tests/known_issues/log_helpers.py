"""Helpers that the scripts of this directory share."""

import os
import subprocess
import sys

IS_CONTROL = "--control" in sys.argv[2:]


def list_exited_nodes(cluster):
    """Returns the keys of the nodes whose process has exited."""
    return [key for key, process in cluster.processes.items() if process.poll() is not None]


def get_log_tail(cluster, key, line_count=3):
    return "\n".join(line[:400] for line in cluster.read_log(key).splitlines()[-line_count:])


def mount_tmpfs(directory, size_mib):
    os.makedirs(directory, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", directory], check=True)


def fill_disk(directory, free_bytes=0):
    """Writes a file that leaves `free_bytes` on the file system of `directory`, and returns its path."""
    path, status = f"{directory}/filler", os.statvfs(directory)
    remaining_bytes = status.f_bavail * status.f_frsize - free_bytes if free_bytes else 1 << 40
    with open(path, "ab", buffering=0) as file:
        try:
            while remaining_bytes > 0:
                remaining_bytes -= file.write(bytes(min(remaining_bytes, 1 << 20)))
        except OSError:
            pass
    return path
