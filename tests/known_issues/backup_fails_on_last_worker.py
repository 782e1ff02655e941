"""The tables of the last surviving ingest worker must be available to a backup without deleting their history.

Steps: a table gets RETAIN HISTORY by ALTER (`--control`: at its creation). All three workers archive it. Two of them die.
Expected: the backup succeeds, with a warning if need be, as before the fix of D28.
"""

import time

from harness import wait_until
from operations import IS_CONTROL, OperatedCluster, report_result

cluster = OperatedCluster(frontend_count=1, flags={"coordinator": ["--default-history=1s"]})
connection, option = cluster.open_connection(), "(RETAIN HISTORY FOR '1h')"
connection.run_query("CREATE TABLE scans (id int PRIMARY KEY)" + (f" WITH {option}" if IS_CONTROL else ""))
connection.run_query("INSERT INTO scans VALUES (1)")
time.sleep(4)
connection.run_query(f"ALTER TABLE scans SET {option}")
assert wait_until(lambda: len(connection.run_query("SELECT 1 FROM tidemark.archives")) == 3, 40), "no archive"
cluster.wait_until_ready()
cluster.kill_nodes("ingest-00", "ingest-01")
time.sleep(4)
status, output = cluster.run_tool("backup", f"{cluster.directory}/backup")
report_result(status != 0, f"the backup gives status {status}: {output}")
