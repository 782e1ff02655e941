"""K21: no write commits once the round trip between Raft replicas is 320 ms.

Steps: all links between nodes get a delay of 160 ms in each direction. A client tries to create a table and insert a row for 60 s.
`--control` uses 20 ms.
Expected: the write commits.
"""

import sys

from disk_helpers import IS_CONTROL, query_with_retry
from harness import Cluster, SqlError, is_error, log_message

try:
    cluster = Cluster(frontend_count=1, use_proxies=True, delay_seconds=0.02 if IS_CONTROL else 0.16)
except SqlError as error:
    log_message("no frontend accepts a session:", error)
    sys.exit(2 if IS_CONTROL else 1)
result = query_with_retry(cluster, "CREATE TABLE IF NOT EXISTS events (id int)", 20, statement_timeout=10)
result = result or query_with_retry(cluster, "INSERT INTO events VALUES (1)", 40, statement_timeout=10)
log_message("write:", result or "committed")
sys.exit(1 if is_error(result) else 0)
