"""A damaged log segment that a running leader reads for a follower must not stop its worker (K22).

Steps: kill one follower of log 0, write 50 MB, and flip one byte near the start of that data in the leader's segment.
Start the follower again, so that the leader reads the segment.
Expected: no node exits, and all rows stay readable.
Control: no byte is flipped.
"""

import glob
import re
import sys
import time

from harness import Cluster, log_message, wait_until
from log_helpers import IS_CONTROL, get_log_tail, list_exited_nodes

cluster = Cluster(frontend_count=1)
connection = cluster.open_connection(socket_timeout=60)
connection.run_query("CREATE TABLE t (k int PRIMARY KEY, v text)")
connection.run_query("INSERT INTO t VALUES (-1, '')")
leader = re.search(r"(ingest-\d\d).*leader", cluster.run_tool("logs")[1]).group(1)
follower = next(name for name in reversed(cluster.list_nodes("ingest")) if name != leader)
cluster.kill_nodes(follower)
for key in range(50):
    connection.run_query(f"INSERT INTO t VALUES ({key}, repeat('x', 1000000))")
if not IS_CONTROL:
    with open(min(glob.glob(f"{cluster.get_data_directory(leader)}/logs/0/*.wal")), "r+b") as file:
        file.seek(1500000)
        file.write(b"y")
time.sleep(1.5)
cluster.start_node(follower)
exited_nodes = wait_until(lambda: list_exited_nodes(cluster), 10)
for name in exited_nodes:
    log_message(name, "has exited:", get_log_tail(cluster, name, 1))
rows = cluster.try_query("SELECT count(*) FROM t", timeout=10)
log_message("read:", rows)
sys.exit(0 if not exited_nodes and rows == [("51",)] else 1)
