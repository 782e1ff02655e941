"""W1212: a dump has no offset for one literal that a view reads both as `text` and as `timestamptz`.

Control: each comparison has its own literal.
"""

import subprocess

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster

LITERAL = "'2020-01-01 00:00'"
cluster = start_small_cluster()
session = cluster.open_connection()
session.run_query("CREATE TABLE scans (note text, at timestamptz); INSERT INTO scans VALUES ('1', '2019-12-31 20:00Z')")
condition = f"{LITERAL} >= note AND {LITERAL} <= at" if IS_CONTROL else f"{LITERAL} BETWEEN note AND at"
session.run_query("SET TimeZone = 'Asia/Tokyo'")
session.run_query(f"CREATE VIEW late_scans AS SELECT count(*) FROM scans WHERE {condition}")
expected = session.run_query("TABLE late_scans")
arguments = ["-h", cluster.host, "-p", str(cluster.ports["frontend-00"] + 3), "-U", "postgres", "postgres"]
dump = subprocess.run(["pg_dump", "-t", "late_scans", *arguments], stdout=subprocess.PIPE, check=True).stdout
session.run_query("DROP VIEW late_scans")
subprocess.run(["psql", "-qX", "-v", "ON_ERROR_STOP=1", *arguments], input=dump, stdout=subprocess.DEVNULL, check=True)
actual = session.run_query("TABLE late_scans")
exit_with_verdict([] if actual == expected else [f"the view had {expected}, and the loaded one has {actual}"])
