"""A disk that has room for the leader's checkpoint but not for its manifest must not end the worker. It mounts a tmpfs.

Steps: a follower is down while the leader writes a checkpoint and discards the entries before it. The follower restarts on a disk whose free
space is below the checkpoint's size, and then grows by one page every 0.4 s. At last the whole filler file is deleted.
Expected: the worker does not exit, and catches up.
With --control the disk is not filled.
"""

import atexit
import glob
import os
import shutil
import time

from harness import Cluster, log_message, wait_until
from loss_helpers import (
    IS_CONTROL,
    exit_with_verdict,
    grep_log,
    list_exited_nodes,
    mount_tmpfs,
    query_with_retry,
    restart_exited_nodes,
)

PAGE_BYTES = 4096
cluster = Cluster(frontend_count=1)
connection = cluster.open_connection(socket_timeout=30)
connection.run_query(
    "CREATE TABLE kept (id int PRIMARY KEY, body text); CREATE TABLE dropped (id int PRIMARY KEY, body text)"
)
directory = cluster.get_data_directory("ingest-02")
cluster.kill_nodes("ingest-02")
os.rename(directory, directory + ".old")
mount_tmpfs(directory, 64)
atexit.register(lambda: cluster.kill_nodes(*cluster.processes))
shutil.copytree(directory + ".old", directory, dirs_exist_ok=True)
for table, row_count in ("kept", 100_000), ("dropped", 1_000_000):
    connection.run_query(f"INSERT INTO {table} SELECT id, md5(id::text) FROM generate_series(1, {row_count}) id")
time.sleep(1)
connection.run_query("DROP TABLE dropped")
for key in "ingest-00", "ingest-01":
    assert wait_until(lambda key=key: grep_log(cluster, key, "wrote a checkpoint"), 20), (
        f"{key} has written no checkpoint"
    )
time.sleep(3)
checkpoint_bytes = os.path.getsize(glob.glob(f"{cluster.get_data_directory('ingest-00')}/logs/0/*.snapshot")[0])
filler = os.open(f"{directory}/filler", os.O_WRONLY | os.O_CREAT)


def set_free_bytes(free_bytes):
    """Resizes the filler file so that `free_bytes` are free, not counting temporary files."""
    used_bytes = sum(
        os.stat(path).st_blocks * 512
        for path in glob.glob(f"{directory}/**", recursive=True)
        if not path.endswith(("filler", ".tmp")) and os.path.isfile(path)
    )
    filler_bytes = (64 << 20) - used_bytes - free_bytes
    os.ftruncate(filler, filler_bytes)
    os.posix_fallocate(filler, 0, filler_bytes)


if not IS_CONTROL:
    set_free_bytes(checkpoint_bytes // 2)
cluster.start_nodes("ingest-02")
time.sleep(3)
for page_count in range(-4, 40):
    if list_exited_nodes(cluster) or IS_CONTROL:
        break
    set_free_bytes((checkpoint_bytes // PAGE_BYTES + page_count) * PAGE_BYTES)
    time.sleep(0.4)
log_message(f"checkpoint_bytes={checkpoint_bytes}, page_count={page_count}")
os.ftruncate(filler, 0)
time.sleep(3)
violations = [f"{key} exited: {grep_log(cluster, key, 'ERROR')[-1:]}" for key in list_exited_nodes(cluster)]
restart_exited_nodes(cluster)
time.sleep(3)
log_message(cluster.run_tool("logs")[1], grep_log(cluster, "ingest-02", "installing a snapshot")[-2:])
cluster.kill_nodes("ingest-00", "ingest-01")
log_message("rows on that worker:", rows := query_with_retry(cluster, "SELECT count(*) FROM kept", 10))
exit_with_verdict(violations + ([] if rows == [("100000",)] else [f"the worker answers {rows}"]))
