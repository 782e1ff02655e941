"""K2: with one coordinator, damage to its last fsynced batch during a power loss passes for a torn end.

Steps: a deployment has one coordinator. Commit a transaction over two logs, and kill all nodes at once. Give `wal.synced` and each
`lineage.last`, which are never fsynced, their earlier contents, and zero the coordinator's log from the offset of that mark.
`--control` does not damage the log.
Expected: the acknowledged rows exist, or the deployment refuses service.
"""

import struct
import sys
from pathlib import Path

from disk_helpers import (
    IS_CONTROL,
    list_exited_nodes,
    query_with_retry,
    read_files,
    run_between_lineage_writes,
    write_files,
)
from harness import Cluster, is_error, log_message


class SoleCoordinatorCluster(Cluster):
    def start_node(self, key, *extra_flags):
        self.names = [name for name in self.names if name not in ("coordinator-01", "coordinator-02")]
        if key in self.names:
            super().start_node(key, *extra_flags)


cluster = SoleCoordinatorCluster(frontend_count=1)
connection = cluster.open_connection()
connection.run_query("CREATE TABLE transfers (id int PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2")
replica_directory = f"{cluster.get_data_directory('coordinator-00')}/coordinator"
mark_path, unsynced_files = f"{replica_directory}/wal.synced", {}


def commit_rows(index):
    unsynced_files.update(read_files(mark_path) | read_files(f"{cluster.directory}/*/lineage.last"))
    connection.run_query(f"INSERT INTO transfers SELECT generate_series({20 * index + 1}, {20 * index + 20})")


attempt_count = run_between_lineage_writes(cluster, commit_rows)
_, final_length = struct.unpack_from("<QQ", Path(mark_path).read_bytes())
write_files(unsynced_files)
sequence, length = struct.unpack_from("<QQ", unsynced_files[mark_path])
if not IS_CONTROL:
    with open(f"{replica_directory}/{sequence:012}.wal", "r+b") as file:
        file.seek(length)
        file.write(bytes(final_length - length))
    log_message(f"zeroed {final_length - length} bytes")
cluster.start_nodes(*cluster.names)
rows = query_with_retry(cluster, "SELECT count(*) FROM transfers", 20)
log_message(
    f"rows of {20 * attempt_count}: {rows}; exited nodes:",
    [(key, cluster.read_log(key)[-300:]) for key in list_exited_nodes(cluster)],
)
sys.exit(0 if (is_error(rows) and not IS_CONTROL) or rows == [(str(20 * attempt_count),)] else 1)
