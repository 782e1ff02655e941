"""A waiting statement misses its client's disconnect if a pipeline behind it has filled the input buffer.

The session and its snapshot hold stay for as long as the view is down, and its pipelined write commits when the view returns.
--control sends a pipeline of 1 KB instead of 100 KB.
"""

import sys
import time

from core_helpers import IS_CONTROL, open_session
from extended_client import encode_message
from harness import Cluster, log_message

cluster = Cluster()
observer = open_session(cluster)
observer.run_query(
    "CREATE TABLE t (k int PRIMARY KEY, v int); CREATE TABLE state (k int PRIMARY KEY, owner text); CREATE MATERIALIZED VIEW total AS SELECT sum(v) FROM t"
)
observer.run_query("SELECT * FROM total")
cluster.pause_nodes("compute-00")
observer.run_query("INSERT INTO t VALUES (1, 1)")
client = open_session(cluster, application_name="closed", idle_in_transaction_session_timeout=1000)
upsert = "INSERT INTO state VALUES (1, '{}') ON CONFLICT (k) DO UPDATE SET owner = excluded.owner"
client.send_bytes(
    encode_message(b"Q", f"BEGIN; SELECT * FROM total; COMMIT; {upsert.format('closed client')}\0".encode())
    + encode_message(b"Q", b"SELECT 1" + b" " * 1000 + b"\0") * (1 if IS_CONTROL else 100)
)
time.sleep(0.2)
client.close()
time.sleep(8)
sessions = observer.run_query("SELECT state, query FROM pg_stat_activity WHERE application_name = 'closed'")
holds = observer.run_query("SELECT owner, kind, age_ms FROM tidemark.holds WHERE kind IN ('snapshot', 'read')")
log_message("8 s after the disconnect: sessions", sessions, "holds", holds)
observer.run_query(upsert.format("later client"))
cluster.resume_nodes("compute-00")
observer.run_query("SELECT * FROM total")
time.sleep(1)
owner = observer.run_query("SELECT owner FROM state")
log_message("after the view returned, the row belongs to", owner)
sys.exit(int(bool(sessions or holds)))
