"""C1270: the first cancel request for a frontend behind a broken link is dropped, although a tunnel could deliver it.

Control: the link between the frontends works.
"""

import socket
import struct
import threading
import time

from answer_helpers import IS_CONTROL, exit_with_verdict
from harness import Cluster, is_error, log_message

cluster = Cluster(use_proxies=True)
operator = cluster.open_connection(1)
operator.run_query("CREATE TABLE items (id int PRIMARY KEY)")
session = cluster.open_connection(0)
session.reader.close()
session.socket.close()
session.socket = socket.create_connection((cluster.host, cluster.ports["frontend-00"] + 3), 60)
session.reader = session.socket.makefile("rb")
session.send_message(b"", struct.pack("!I", 196608) + b"user\0postgres\0database\0postgres\0\0")
messages = {}
while b"Z" not in messages:
    tag, length = struct.unpack("!cI", session.reader.read(5))
    messages[tag] = session.reader.read(length - 4)
if not IS_CONTROL:
    cluster.set_partition((["frontend-00"], ["frontend-01"]))
time.sleep(12)  # Longer than the documented 7 s until a tunnel is used.
results = []
thread = threading.Thread(target=lambda: results.append(session.try_query("SUBSCRIBE items")), daemon=True)
thread.start()
time.sleep(2)
with socket.create_connection((cluster.host, cluster.ports["frontend-01"] + 3), 10) as cancel_socket:
    cancel_socket.sendall(struct.pack("!II", 8 + len(messages[b"K"]), 80877102) + messages[b"K"])
    cancel_socket.recv(1)
thread.join(5)
log_message("result of the statement:", results)
is_cancelled = bool(results) and is_error(results[0]) and results[0].state == "57014"
exit_with_verdict([] if is_cancelled else ["the statement still runs 5 s after its cancel request"])
