"""Connections that send nothing block all logins for 30 s, and /readyz.

Steps: a client without credentials opens SQL_SOCKET_COUNT connections to the SQL port and HTTP_SOCKET_COUNT to the HTTP port,
and sends nothing. Another client logs in, and a load balancer requests /readyz.
Expected: slow handshakes do not block others, so the login takes less than MAX_LOGIN_SECONDS and /readyz answers.
With --control there are 1,000 and 100 such connections.
"""

import resource
import socket
import time

from guarded_cluster import IS_CONTROL, GuardedCluster, exit_with_verdict
from harness import log_message

SQL_SOCKET_COUNT, HTTP_SOCKET_COUNT = (1000, 100) if IS_CONTROL else (4200, 260)
MAX_LOGIN_SECONDS = 10
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
cluster = GuardedCluster()
base_port, violations = cluster.ports["frontend-00"], []
sockets = [socket.create_connection((cluster.host, base_port + 2)) for _ in range(HTTP_SOCKET_COUNT)]
readiness = cluster.fetch_http("frontend-00", "/readyz").strip()
log_message(f"/readyz: {readiness}")
if readiness != "ready":
    violations.append(f"/readyz did not answer: {readiness}")
sockets += [socket.create_connection((cluster.host, base_port + 3)) for _ in range(SQL_SOCKET_COUNT)]
start_time = time.monotonic()
cluster.connect_with_retry(timeout=60, socket_timeout=60)
login_seconds = time.monotonic() - start_time
log_message(f"login_seconds={login_seconds:.1f}")
if login_seconds > MAX_LOGIN_SECONDS:
    violations.append(f"a login took {login_seconds:.0f} s")
exit_with_verdict(violations)
