"""Nothing limits the tables of an ingest worker, so they exhaust its memory.

Steps: an ingest worker is killed above 300 MiB, as by a memory cgroup. A table gets 50 inserts of 10 MB.
Expected: some insert is refused, and the worker lives. With --control it gets 2 inserts.
"""

import sys

from harness import Cluster
from stress_helpers import IS_CONTROL, MemoryCap

cluster = Cluster(frontend_count=1)
cap = MemoryCap(cluster, ["ingest-00"], 300)
connection = cluster.open_connection(socket_timeout=60)
connection.run_query("CREATE TABLE pages (id int PRIMARY KEY, body text)")
for index in range(2 if IS_CONTROL else 50):
    if not cap.kills:
        connection.try_query(
            f"INSERT INTO pages SELECT {index} * 100 + id, repeat('x', 100000) FROM generate_series(1, 100) id"
        )
cap.stop_monitor()
sys.exit(int(bool(cap.kills)))
