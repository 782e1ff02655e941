"""Helpers that the scripts of this directory share."""

import atexit
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time

from harness import Cluster

IS_CONTROL = "--control" in sys.argv[2:]


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def get_timestamp(connection):
    return int(connection.run_query("SELECT mz_now()")[0][0])


def commit_statement(connection, sql):
    """Runs `sql` and returns its commit timestamp."""
    connection.run_query(sql)
    return int(connection.run_query("SHOW last_commit_timestamp")[0][0])


def mount_tmpfs(directory, size_mib):
    """Mounts a tmpfs on `directory` until the process exits."""
    os.makedirs(directory, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", directory], check=True)
    atexit.register(subprocess.run, ["umount", "-l", directory])


def fill_disk(directory, free_bytes):
    """Appends to a file until `free_bytes` remain on the file system of `directory`, and returns its path."""
    path, status = f"{directory}/filler", os.statvfs(directory)
    with open(path, "ab") as file:
        byte_count = status.f_bavail * status.f_frsize - free_bytes
        if byte_count > 0:
            os.posix_fallocate(file.fileno(), os.path.getsize(path), byte_count)
    return path


class SmallDiskCluster(Cluster):
    """A deployment in which each ingest worker has its own tmpfs of `size_mib`."""

    def __init__(self, size_mib, ingest_count=3, **options):
        self.disk_root = tempfile.mkdtemp(prefix="disks-")
        atexit.register(shutil.rmtree, self.disk_root, ignore_errors=True)
        self.disk_directories = [f"{self.disk_root}/ingest-{index:02}" for index in range(ingest_count)]
        for directory in self.disk_directories:
            mount_tmpfs(directory, size_mib)
        super().__init__(ingest_count=ingest_count, **options)

    def get_data_directory(self, key):
        return f"{self.disk_root}/{key}/data" if key.startswith("ingest") else super().get_data_directory(key)

    def fill_disks(self, free_bytes):
        return [fill_disk(directory, free_bytes) for directory in self.disk_directories]
