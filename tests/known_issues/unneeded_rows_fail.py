"""A query fails on a row that its result does not need. The second argument is the id of the bug.

Expected: the rows of PostgreSQL, which does not evaluate the cast for that row.
"""

import sys

from answer_helpers import exit_with_verdict, start_small_cluster

WEIGHTS = "SELECT id, (SELECT weight FROM loads WHERE id = reference::int) FROM events"
CASES = {
    "C118": (f"WITH weights AS ({WEIGHTS}) SELECT weight FROM weights ORDER BY id LIMIT 1", [("10",)]),
}
connection = start_small_cluster().open_connection()
connection.run_query("""
    CREATE TABLE events (id int PRIMARY KEY, reference text); INSERT INTO events VALUES (1, '1'), (2, 'n/a');
    CREATE TABLE loads (id int PRIMARY KEY, weight int); INSERT INTO loads VALUES (1, 10)""")
sql, expected = CASES[sys.argv[2]]
result = connection.try_query(sql)
exit_with_verdict([] if result == expected else [f"{sys.argv[2]} gives {result}"])
