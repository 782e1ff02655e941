"""A pipelined write that is not yet followed by Sync keeps a snapshot hold without any idle timeout.

--control sends Flush after it, so that the session waits in its main loop.
"""

import sys
import time

from core_helpers import IS_CONTROL, open_session
from extended_client import encode_message
from harness import Cluster, log_message

cluster = Cluster()
observer = open_session(cluster)
observer.run_query("CREATE TABLE t (k int PRIMARY KEY, v int)")
client = open_session(cluster, idle_in_transaction_session_timeout=1000)
client.send_bytes(
    encode_message(b"P", b"\0UPDATE t SET v = 1 WHERE k = 1\0\0\0")
    + encode_message(b"B", b"\0\0" + b"\0" * 6)
    + encode_message(b"E", b"\0" * 5)
    + encode_message(b"H") * IS_CONTROL
)
time.sleep(5)
holds = observer.run_query("SELECT owner, kind, age_ms FROM tidemark.holds WHERE kind = 'snapshot'")
log_message("snapshot holds 5 s later, with an idle timeout of 1 s:", holds)
sys.exit(int(bool(holds)))
