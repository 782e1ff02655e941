"""C24: a waiting statement misses its client's disconnect behind a pipeline that fills the socket buffers.

Control: the pipeline has 20 kB.
"""

import contextlib

from answer_helpers import IS_CONTROL, encode_message, exit_with_verdict, start_small_cluster
from harness import wait_until

cluster = start_small_cluster()
observer = cluster.open_connection()
observer.run_query("CREATE TABLE scans (id int); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM scans")
observer.run_query("TABLE total")
cluster.pause_nodes("compute-00")
observer.run_query("INSERT INTO scans VALUES (1)")
client = cluster.open_connection(application_name="client")
client.run_query("BEGIN")
client.send_message(b"Q", b"TABLE total\0")
LIST_SESSIONS = "SELECT FROM pg_stat_activity WHERE application_name = 'client'"
assert wait_until(lambda: observer.run_query(f"{LIST_SESSIONS} AND query = 'TABLE total'"))
client.socket.settimeout(1)
with contextlib.suppress(TimeoutError):
    client.socket.sendall(encode_message(b"Q", b"SELECT 1" + b" " * 1000 + b"\0") * (20 if IS_CONTROL else 100_000))
client.close()
has_ended = wait_until(lambda: not observer.run_query(LIST_SESSIONS), 6)
exit_with_verdict([] if has_ended else ["the session outlives its client"])
