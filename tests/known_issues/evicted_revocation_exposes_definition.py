"""X1052: after an eviction, a role reads a replaced definition `AS OF` a time at which it lacked `SELECT` on the view.

The view `probe` is replaced earlier, so that its error shows the eviction. Control: nothing is evicted.
"""

import time

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import is_error

cluster = start_small_cluster()
session = cluster.open_connection()
session.run_query("CREATE ROLE clerk LOGIN; CREATE TABLE notes (secret text) WITH (RETAIN HISTORY FOR '1h')")
session.run_query("INSERT INTO notes VALUES ('secret')")
session.run_query(
    "CREATE VIEW report AS TABLE notes; CREATE VIEW probe AS TABLE notes; GRANT SELECT ON report, probe TO clerk"
)
session.run_query("REVOKE SELECT ON report, probe FROM clerk")
time.sleep(0.2)
timestamp = session.run_query("SELECT mz_now()")[0][0]
time.sleep(0.2)
MASKED = "SELECT 'masked'::text AS secret FROM notes"
session.run_query(f"CREATE OR REPLACE VIEW probe AS {MASKED}")
session.run_query("GRANT SELECT ON report, probe TO clerk")
clerk = cluster.open_connection(user="clerk")
for index in range(0 if IS_CONTROL else 25):
    session.run_query(f"CREATE VIEW padding_{index} AS SELECT '{'x' * 100000}'")
    session.run_query(f"DROP VIEW padding_{index}")
probe_result = clerk.try_query(f"SELECT * FROM probe AS OF {timestamp}")
assert IS_CONTROL or "not stored" in str(probe_result), probe_result
session.run_query(f"CREATE OR REPLACE VIEW report AS {MASKED}")
result = clerk.try_query(f"SELECT * FROM report AS OF {timestamp}")
exit_with_verdict([] if is_error(result) else [f"clerk reads {result} through the replaced definition"])
