"""A retained view has stopped at its memory limit. The second argument is the id of the bug.

C10 subscribes to archived times of that view. K4 takes a backup. Control: the view stays below its limit.
"""

import sys

from answer_helpers import exit_with_verdict, start_small_cluster
from disk_helpers import IS_CONTROL, commit_statement
from harness import is_error, wait_until

flags = {"coordinator": ["--log-replicas=1"], "compute": ["--view-memory-limit-bytes=1000000"]}
cluster = start_small_cluster(flags=flags)
session = cluster.open_connection()
session.run_query("""
    CREATE TABLE scans (id int PRIMARY KEY, note text);
    CREATE MATERIALIZED VIEW note_count WITH (RETAIN HISTORY FOR '1h') AS SELECT count(DISTINCT note) FROM scans""")
session.run_query("TABLE note_count")
timestamp = commit_statement(session, "INSERT INTO scans VALUES (0, '')")
assert wait_until(lambda: session.run_query(f"SELECT FROM tidemark.archives WHERE upper > {timestamp + 1}"))
ids = f"generate_series(1, {10 if IS_CONTROL else 5000}) id"
session.run_query(f"INSERT INTO scans SELECT id, repeat(md5(id::text), 30) FROM {ids}")
assert wait_until(lambda: is_error(session.try_query("TABLE note_count")) != IS_CONTROL)
assert session.run_query(f"SELECT * FROM note_count AS OF {timestamp}") == [("1",)]
if sys.argv[2] == "C10":
    result = session.try_query(f"SUBSCRIBE note_count AS OF {timestamp} UP TO {timestamp + 1}")
    exit_with_verdict([f"the subscription gives {result}"] if is_error(result) else [])
status, output = cluster.run_tool("backup", f"{cluster.directory}/backup", timeout=60)
exit_with_verdict([f"the backup exits with status {status}: {output}"] if status else [])
