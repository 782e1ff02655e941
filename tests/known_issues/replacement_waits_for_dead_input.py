"""C1384: a view whose input's worker is dead cannot be replaced once its own worker has restarted.

Control: its own worker keeps running.
"""

import time

from answer_helpers import IS_CONTROL, exit_with_verdict
from harness import Cluster, is_error

cluster = Cluster(compute_clusters=("main", "other"), frontend_count=1)
session = cluster.open_connection()
session.run_query("CREATE TABLE scans (id int PRIMARY KEY)")
session.run_query("CREATE MATERIALIZED VIEW valid_scans IN CLUSTER other AS SELECT id FROM scans WHERE id > 0")
session.run_query("CREATE MATERIALIZED VIEW total IN CLUSTER main AS SELECT count(*) FROM valid_scans")
session.run_query("CREATE MATERIALIZED VIEW healthy IN CLUSTER main AS SELECT count(*) FROM scans")
session.run_query("SELECT * FROM total, healthy")
cluster.kill_nodes("compute-01")
if not IS_CONTROL:
    cluster.kill_nodes("compute-00")
    cluster.start_nodes("compute-00")
# The leader must know that the input's worker is down.
time.sleep(3)
session.run_query("SET statement_timeout = '18s'")
result = session.try_query("CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT count(*) FROM scans WHERE id > 0")
exit_with_verdict([f"the replacement gives {result}"] if is_error(result) else [])
