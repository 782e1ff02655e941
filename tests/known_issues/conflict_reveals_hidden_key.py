"""A role learns from 40001 that a hidden row with a named key was written, or reached a temporal bound (X10).

Shipment 2 is hidden, and shipment 3 does not exist. With `--control` the role selects by a column that is no key.
"""

import time

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import is_error

COLUMN = "number" if IS_CONTROL else "id"
QUERY = "SELECT id, number FROM shipments WHERE customer IN (TABLE logins)"

cluster = start_small_cluster()
feed = cluster.open_connection()
feed.run_query(f"""
    CREATE TABLE shipments (id int PRIMARY KEY, number int, customer text, due bigint);
    CREATE TABLE logins (customer text); INSERT INTO logins VALUES ('acme'); CREATE TABLE notes (note text);
    INSERT INTO shipments VALUES (1, 1, 'acme', 0), (2, 2, 'other', 0);
    CREATE VIEW own_shipments AS {QUERY}; CREATE VIEW due_shipments AS {QUERY} AND due < mz_now();
    CREATE ROLE acme LOGIN; GRANT SELECT ON own_shipments, due_shipments TO acme; GRANT INSERT ON notes TO acme""")
sessions = {key: cluster.open_connection(user="acme") for key in (2, 3)}


def read_clock():
    return int(feed.run_query("SELECT mz_now() FROM logins")[0][0])


def begin_transactions(view):
    for key, session in sessions.items():
        session.run_query(f"BEGIN; SELECT id FROM {view} WHERE {COLUMN} = {key}; INSERT INTO notes VALUES ('')")


def list_conflicting_keys():
    return [key for key, session in sessions.items() if is_error(session.try_query("COMMIT"))]


begin_transactions("own_shipments")
due = read_clock() + 3000
feed.run_query(f"UPDATE shipments SET due = {due} WHERE id = 2")
conflicts = {"write": list_conflicting_keys()}
begin_transactions("due_shipments")
while read_clock() <= due:
    time.sleep(0.1)
conflicts["deadline"] = list_conflicting_keys()
exit_with_verdict([f"a {cause} shows the hidden key" for cause, keys in conflicts.items() if keys == [2]])
