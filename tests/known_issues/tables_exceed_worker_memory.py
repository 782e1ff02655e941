"""Only the memory of a log's leader limits tables, so they exhaust a follower that has less.

Steps: a follower with a limit of 150 MiB is killed above 300 MiB, as by a memory cgroup. A table gets 50 inserts of 10 MB.
Expected: some insert is refused, and the worker lives. With --control it gets 2 inserts.
"""

import sys

from harness import Cluster
from stress_helpers import IS_CONTROL, MemoryCap

cluster = Cluster(frontend_count=1)
connection = cluster.open_connection(socket_timeout=60)
connection.run_query("CREATE TABLE pages (id int PRIMARY KEY, body text)")
connection.run_query("INSERT INTO pages VALUES (0, '')")
follower = next(name for name in cluster.list_nodes("ingest")[::-1] if "started leading" not in cluster.read_log(name))
cluster.kill_nodes(follower)
cluster.start_node(follower, f"--write-memory-limit-bytes={150 << 20}")
cap = MemoryCap(cluster, [follower], 300)
for index in range(2 if IS_CONTROL else 50):
    if not cap.kills:
        connection.try_query(
            f"INSERT INTO pages SELECT {index} * 100 + id, repeat('x', 100000) FROM generate_series(1, 100) id"
        )
cap.stop_monitor()
sys.exit(int(bool(cap.kills)))
