"""With `--log-replicas=1`, a replacement must end although the retiring worker dies before its history is copied.

Steps:
1. A view has an archive on the only replica of its log, and stops. A file replaces the other ingest worker's history directory.
2. The replica's worker is drained. Its successor takes over the log, and cannot copy the archive.
3. The drained worker is killed, which `--control` omits, and the successor gets its history directory back.

Expected: a second drain of that worker ends.
"""

import sys
from pathlib import Path

from answer_helpers import exit_with_verdict
from harness import Cluster, wait_until

cluster = Cluster(ingest_count=2, frontend_count=1, flags={"coordinator": ["--log-replicas=1"]})
connection = cluster.open_connection(socket_timeout=30)
connection.run_query("CREATE TABLE notes (id int PRIMARY KEY)")
connection.run_query("INSERT INTO notes VALUES (1)")
connection.run_query("CREATE MATERIALIZED VIEW total WITH (RETAIN HISTORY FOR '1h') AS SELECT count(*) FROM notes")
[(timestamp,)] = connection.run_query("SELECT mz_now() FROM total")
archive_query = f"SELECT 1 FROM tidemark.archives WHERE name = 'total' AND upper > {timestamp}"
assert wait_until(lambda: connection.run_query(archive_query), timeout=30), "the view has no archive"
[(retiring_worker,)] = connection.run_query("SELECT node FROM tidemark.placements WHERE name = 'notes'")
[successor] = set(cluster.list_nodes("ingest")) - {retiring_worker}
history_directory = Path(cluster.get_data_directory(successor), "history")
if history_directory.exists():
    history_directory.rmdir()
history_directory.touch()
# The replacement ends if the view is running.
cluster.kill_nodes("compute-00")
status, output = cluster.run_tool("drain", retiring_worker, "--timeout=5s")
assert status != 0, f"the drain ended without a copy of the archive: {output}"
if "--control" not in sys.argv:
    cluster.kill_nodes(retiring_worker)
history_directory.unlink()
history_directory.mkdir()
# The commit shows that the successor has taken over the log.
connection.run_query("INSERT INTO notes VALUES (2)")
status, output = cluster.run_tool("drain", retiring_worker, "--timeout=25s", timeout=40)
exit_with_verdict([f"the second drain ended with status {status}: {output!r}"] if status else [])
