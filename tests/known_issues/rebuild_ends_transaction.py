"""An open transaction gets 72000 within the default history when an unreplicated view is rebuilt.

Steps: a transaction reads a view. 6 s later, which is beyond --rebuild-lookback, the view's only worker restarts.
Expected: the transaction reads the view again. With --control the worker keeps running.
"""

import sys
import time

from harness import Cluster, is_error, log_message

cluster = Cluster(frontend_count=1, flags={"coordinator": ["--default-history=60s"]})
connection = cluster.open_connection(socket_timeout=60)
connection.run_query("CREATE TABLE scans (id int); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM scans")
connection.run_query("BEGIN; TABLE total")
time.sleep(6)
if "--control" not in sys.argv:
    cluster.kill_nodes("compute-00")
    cluster.start_node("compute-00")
# Another query, so that no cached answer serves it.
result = connection.try_query("SELECT count + 1 FROM total WHERE count < 5")
log_message("the second read:", result)
sys.exit(int(is_error(result)))
