"""K7: a position from a restored deployment resumes on the original, on other rows.

Steps: back up a deployment and restore it into a second. Each then gets a different row. A subscriber of the second stores a progress row,
and resumes on the original without DEPLOYMENT. `--control` passes the stored identity.
Expected: 72000, or changes that lead to the original's rows.
"""

import collections
import sys
import time

from disk_helpers import IS_CONTROL, commit_statement, get_timestamp
from harness import Cluster, is_error, log_message

original, restored = Cluster(frontend_count=1), Cluster(frontend_count=1)
first = original.open_connection()
first.run_query("CREATE TABLE shipments (id int PRIMARY KEY); INSERT INTO shipments VALUES (1)")
backup_directory = f"{original.directory}/backup"
assert original.run_tool("backup", backup_directory)[0] == 0 and restored.run_tool("restore", backup_directory)[0] == 0
second = restored.open_connection()
first.run_query("INSERT INTO shipments VALUES (2)")
second.run_query("INSERT INTO shipments VALUES (3)")
events = second.run_query(f"SUBSCRIBE shipments WITH (PROGRESS) UP TO {get_timestamp(second) + 200}")
state = collections.Counter(row[3] for row in events if row[1] == "f")
position = int(events[-1][0])
[[identity]] = second.run_query("SHOW deployment_identity")
time.sleep(0.3)
end = commit_statement(first, "DELETE FROM shipments WHERE id = 2") + 1
options = f"SNAPSHOT = false, DEPLOYMENT = '{identity}'" if IS_CONTROL else "SNAPSHOT = false"
changes = first.try_query(f"SUBSCRIBE shipments WITH ({options}) AS OF {position - 1} UP TO {end}")
if is_error(changes):
    log_message(changes)
    sys.exit(0 if changes.state == "72000" else 2)
for _, diff, shipment_id in changes:
    state[shipment_id] += int(diff)
expected_state = collections.Counter(row[0] for row in first.run_query("SELECT id FROM shipments"))
log_message(f"the subscriber has {dict(state)}, the table {dict(expected_state)}")
sys.exit(0 if state == expected_state else 1)
