"""C200: DDL under RETAIN HISTORY grows the checkpoints of coordinators with disks of 16 MiB until all writes stop.

Control: no table retains history.
"""

import atexit
import shutil
import tempfile

from answer_helpers import IS_CONTROL, exit_with_verdict
from disk_helpers import mount_tmpfs
from harness import Cluster, is_error, log_message, wait_until

disk_root = tempfile.mkdtemp(prefix="disks-")
atexit.register(shutil.rmtree, disk_root, ignore_errors=True)
for index in range(3):
    mount_tmpfs(f"{disk_root}/coordinator-{index:02}", 16)


class SmallCoordinatorCluster(Cluster):
    def get_data_directory(self, key):
        return f"{disk_root}/{key}/data" if key.startswith("coordinator") else super().get_data_directory(key)


flags = {"coordinator": ["--log-replicas=1", "--default-history=1s"]}
cluster = SmallCoordinatorCluster(ingest_count=1, frontend_count=1, flags=flags)
retention = "" if IS_CONTROL else "WITH (RETAIN HISTORY FOR '1 day')"
cluster.open_connection().run_query(f"CREATE TABLE scans (id int) {retention}")
for version in range(300):
    query = f"SELECT '{version}{'x' * 30000}' AS note FROM scans"
    if is_error(result := cluster.try_query(f"CREATE OR REPLACE VIEW notes AS {query}", timeout=4)):
        log_message(f"replacement {version} gives {result}")
        if not wait_until(lambda: not is_error(cluster.try_query("INSERT INTO scans VALUES (1)")), 8):
            logs = "".join(map(cluster.read_log, cluster.list_nodes("coordinator")))
            assert "kept for a checkpoint" in logs, logs
            exit_with_verdict(["no write commits, because the coordinators keep their space for a checkpoint"])
exit_with_verdict([])
