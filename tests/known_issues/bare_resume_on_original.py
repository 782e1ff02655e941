"""A position of a restored deployment is accepted by its original, which has other rows.

With --control the resume names the deployment of its position.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import is_error

original, restored = start_small_cluster(), start_small_cluster()
first, backup_directory = original.open_connection(), f"{original.directory}/backup"
first.run_query("CREATE TABLE shipments (id int PRIMARY KEY) WITH (RETAIN HISTORY FOR '1h')")
assert original.run_tool("backup", backup_directory)[0] == 0 and restored.run_tool("restore", backup_directory)[0] == 0
second = restored.open_connection()
first.run_query("INSERT INTO shipments VALUES (1)")
position = int(second.run_query("SUBSCRIBE shipments WITH (PROGRESS) UP TO mz_now() + 2000")[-1][0])
[[identity]] = second.run_query("SHOW deployment_identity")
first.run_query(f"SELECT 1 AS OF {position}")
first.run_query("DELETE FROM shipments")
options = f"SNAPSHOT = false, DEPLOYMENT = '{identity}'" if IS_CONTROL else "SNAPSHOT = false"
changes = first.try_query(f"SUBSCRIBE shipments WITH ({options}) AS OF {position - 1} UP TO mz_now() + 1")
retractions = [] if is_error(changes) else [row for row in changes if row[1] == "-1"]
exit_with_verdict([f"the subscriber never received {row}" for row in retractions])
