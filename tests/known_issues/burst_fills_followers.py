"""D50: while a retained view is down, one burst of writes fills both followers and stops an unrelated table of their log.

The coordinators pause until the followers are full, so that the burst precedes the next cut on any machine.
Control: the same writes arrive one at a time, so the followers report their disks in time.
"""

import subprocess
import time

from answer_helpers import IS_CONTROL, exit_with_verdict
from disk_helpers import SmallDiskCluster
from harness import is_error, wait_until

cluster = SmallDiskCluster(64, frontend_count=1, flags={"ingest": ["--max-uncut-bytes=200000000"]})
session = cluster.open_connection()
session.run_query("""
    CREATE TABLE pages (id int); CREATE TABLE notes (body text);
    CREATE MATERIALIZED VIEW retained WITH (RETAIN HISTORY FOR '1h') AS SELECT length(body) FROM notes""")
session.run_query("INSERT INTO notes VALUES ('')")
session.run_query("TABLE retained")
LEADER_SQL = "SELECT name FROM tidemark.nodes WHERE role = 'ingest' AND is_leader"
[(leader,)] = wait_until(lambda: session.run_query(LEADER_SQL))
subprocess.run(["mount", "-o", "remount,size=1000m", f"{cluster.disk_root}/{leader}"], check=True)
cluster.kill_nodes("compute-00")


def are_followers_full():
    followers = [name for name in cluster.list_nodes("ingest") if name != leader]
    return all("cannot write the log" in cluster.read_log(name) for name in followers)


writers = [cluster.open_connection() for _ in range(13)]
for writer in writers:
    writer.run_query("BEGIN; INSERT INTO notes VALUES (repeat('x', 5000000))")
if IS_CONTROL:
    for writer in writers:
        writer.try_query("COMMIT")
        time.sleep(1)
else:
    cluster.pause_nodes(*cluster.list_nodes("coordinator"))
    for writer in writers:
        writer.send_message(b"Q", b"COMMIT\0")
    is_full = wait_until(are_followers_full, 20)
    cluster.resume_nodes(*cluster.list_nodes("coordinator"))
    assert is_full, "the burst has not filled the followers"
is_written = wait_until(lambda: not is_error(cluster.try_query("INSERT INTO pages VALUES (1)", timeout=4)), 8)
exit_with_verdict([] if is_written else ["no write of the unrelated table commits"])
