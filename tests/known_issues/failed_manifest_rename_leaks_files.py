"""Checkpoints whose manifest cannot be replaced must not fill the disk. It mounts a file.

Steps: a bind mount on one replica's `snapshot.manifest` makes each rename onto it fail. The table is rewritten so that a checkpoint is due.
After 30 s without writes the mount is removed, and the replica writes a checkpoint.
Expected: at most two checkpoint files remain.
With --control nothing is mounted.
"""

import atexit
import glob
import os
import subprocess
import time

from harness import Cluster, log_message, wait_until
from loss_helpers import IS_CONTROL, exit_with_verdict, grep_log, list_exited_nodes, query_with_retry

cluster = Cluster(frontend_count=1, flags={"ingest": ["--checkpoint-bytes=1048576"]})
connection = cluster.open_connection(socket_timeout=30)
connection.run_query(
    "CREATE TABLE kept (id int PRIMARY KEY, body text); INSERT INTO kept SELECT id, md5(id::text) FROM generate_series(1, 100000) id"
)
directory = f"{cluster.get_data_directory('ingest-02')}/logs/0"
manifest_path = f"{directory}/snapshot.manifest"
assert wait_until(lambda: os.path.exists(manifest_path)), f"{manifest_path} does not exist"
if not IS_CONTROL:
    subprocess.run(["mount", "--bind", manifest_path, manifest_path], check=True)
    atexit.register(subprocess.run, ["umount", "-q", manifest_path])
for _ in range(3):
    connection.run_query("UPDATE kept SET body = md5(body)")
time.sleep(30)
subprocess.run(["umount", "-q", manifest_path], check=False)
time.sleep(12)
sizes = [os.path.getsize(path) for path in glob.glob(f"{directory}/*.snapshot")]
log_message(f"{len(sizes)} checkpoint files of {sum(sizes)} bytes;", grep_log(cluster, "ingest-02", "checkpoint")[-2:])
violations = [f"{len(sizes)} checkpoint files remain"] if len(sizes) > 2 else []
violations += [f"{key} exited" for key in list_exited_nodes(cluster)]
cluster.kill_nodes("ingest-02")
cluster.start_nodes("ingest-02")
time.sleep(3)
cluster.kill_nodes("ingest-00", "ingest-01")
rows = query_with_retry(cluster, "SELECT count(*) FROM kept WHERE body = md5(md5(md5(md5(id::text))))", 10)
log_message(f"after a restart: {len(glob.glob(f'{directory}/*.snapshot'))} checkpoint files, rows {rows}")
exit_with_verdict(violations + ([] if rows == [("100000",)] else [f"the worker answers {rows}"]))
