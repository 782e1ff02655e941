"""Failed logins to the web page hash passwords on the frontend's network threads, and stall its SQL sessions.

Steps: an ordinary role sets its own password to a SCRAM verifier with 1,000,000 iterations. CLIENT_COUNT HTTP clients then
send a wrong password for that role. Another session writes.
Expected: no write takes MAX_WRITE_SECONDS. A refusal of the verifier also passes.
With --control the verifier has 4,096 iterations.
"""

import base64
import threading
import time
import urllib.request

from guarded_cluster import IS_CONTROL, GuardedCluster, exit_with_verdict
from harness import log_message, time_query

CLIENT_COUNT = 64
MAX_WRITE_SECONDS = 3
ITERATION_COUNT = 4096 if IS_CONTROL else 1_000_000


def send_logins():
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    headers = {"Authorization": "Basic " + base64.b64encode(b"customer:wrong").decode()}
    while time.monotonic() < deadline:
        try:
            opener.open(urllib.request.Request(page_url, headers=headers), timeout=30)
        except OSError:
            pass


cluster = GuardedCluster()
superuser = cluster.open_connection(socket_timeout=60)
superuser.run_query("CREATE TABLE heartbeats (n int); CREATE ROLE customer LOGIN")
key = base64.b64encode(bytes(32)).decode()
cluster.try_query(f"ALTER ROLE customer PASSWORD 'SCRAM-SHA-256${ITERATION_COUNT}:AAAA${key}:{key}'", user="customer")
superuser.run_query("ALTER ROLE postgres PASSWORD 'secret'")
page_url, deadline = f"http://{cluster.host}:{cluster.ports['frontend-00'] + 2}/", time.monotonic() + 20
for _ in range(CLIENT_COUNT):
    threading.Thread(target=send_logins, daemon=True).start()
latencies = []
while time.monotonic() < deadline:
    latencies.append(time_query(superuser, "INSERT INTO heartbeats VALUES (1)"))
down_count = cluster.read_log(cluster.find_coordinator_leader()).count('node="frontend-00" status="down"')
log_message(f"write_count={len(latencies)} max_write_seconds={max(latencies):.2f} frontend_down_count={down_count}")
exit_with_verdict([f"a write took {max(latencies):.1f} s"] if max(latencies) > MAX_WRITE_SECONDS else [])
