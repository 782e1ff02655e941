"""The tables of the last surviving ingest worker must be available to a backup without deleting their history.

Steps: the retention of a view is extended after history has expired (`--control`: before). Two of three workers die.
Expected: the backup succeeds, with a warning if need be, as before the fix of D28.
"""

import time

from harness import wait_until
from operations import IS_CONTROL, OperatedCluster, report_result

cluster = OperatedCluster(frontend_count=1, flags={"coordinator": ["--default-history=1s"]})
connection = cluster.open_connection()
connection.run_query("CREATE TABLE scans (id int PRIMARY KEY)")
connection.run_query("INSERT INTO scans VALUES (1)")
connection.run_query(
    f"CREATE MATERIALIZED VIEW labels WITH (RETAIN HISTORY FOR '{'1h' if IS_CONTROL else '1s'}') AS "
    "SELECT rpad(id::text, 5000, 'x') FROM scans"
)
[(timestamp,)] = connection.run_query("SELECT mz_now() FROM labels")
for _ in range(5):
    connection.run_query("UPDATE scans SET id = id + 1")
archive_query = f"SELECT 1 FROM tidemark.archives WHERE {'upper' if IS_CONTROL else 'since'} > {timestamp}"
assert wait_until(lambda: len(connection.run_query(archive_query)) == 3, 60), "the archives have not advanced"
connection.run_query("ALTER MATERIALIZED VIEW labels SET (RETAIN HISTORY FOR '1h')")
cluster.wait_until_ready()
cluster.kill_nodes("ingest-00", "ingest-01")
time.sleep(4)
status, output = cluster.run_tool("backup", f"{cluster.directory}/backup")
report_result(status != 0, f"the backup gives status {status}: {output}")
