"""A subscriber that stays connected while its view is down must receive the changes of the outage afterwards.

Steps: subscribe to a view, kill the only compute worker, insert a row, and restart the worker after `OUTAGE_SECONDS`,
which exceeds `--resume-history`. With `--control` that flag is longer than the outage.
Expected: the subscriber receives the row.
"""

import sys
import time

from answer_helpers import exit_with_verdict
from harness import Cluster, SqlError

OUTAGE_SECONDS = 15
resume_history = "120s" if "--control" in sys.argv else "5s"
flags = ["--log-replicas=1", "--default-history=2s", f"--resume-history={resume_history}"]
cluster = Cluster(ingest_count=1, frontend_count=1, flags={"coordinator": flags})
connection = cluster.open_connection(socket_timeout=30)
connection.run_query("CREATE TABLE parcels (id int PRIMARY KEY)")
connection.run_query("INSERT INTO parcels VALUES (1)")
connection.run_query("CREATE MATERIALIZED VIEW parcel_ids AS SELECT id FROM parcels")
assert connection.run_query("SELECT id FROM parcel_ids") == [("1",)]
rows = cluster.open_connection(socket_timeout=30).stream_rows("COPY (SUBSCRIBE parcel_ids WITH (PROGRESS)) TO STDOUT")
next(row for row in rows if row[-1] == "1")
next(row for row in rows if row[1] == "t")
cluster.kill_nodes("compute-00")
connection.run_query("INSERT INTO parcels VALUES (2)")
time.sleep(OUTAGE_SECONDS)
cluster.start_nodes("compute-00")
violations = []
try:
    next(row for row in rows if row[-1] == "2")
except SqlError as error:
    violations.append(f"the subscription ended with {error}")
exit_with_verdict(violations)
