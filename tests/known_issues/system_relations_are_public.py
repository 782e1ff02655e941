"""A role without any privilege sees other roles' relations and subscriptions in the system relations.

With --control nobody subscribes.
"""

import sys

from harness import Cluster, is_error, log_message, wait_until

cluster = Cluster(frontend_count=1)
superuser = cluster.open_connection()
superuser.run_query("CREATE ROLE guest LOGIN; CREATE SCHEMA private; CREATE TABLE private.merger_targets (id int)")
if "--control" not in sys.argv:
    superuser.run_query("BEGIN; DECLARE c CURSOR FOR SUBSCRIBE private.merger_targets WITH (PROGRESS); FETCH 1 c")
guest = cluster.open_connection(user="guest")


def is_hold_visible():
    rows = guest.try_query("SELECT 1 FROM tidemark.holds WHERE collection LIKE '%merger_targets'")
    return not is_error(rows) and bool(rows)


if wait_until(is_hold_visible, 10):
    log_message("VIOLATION: the role sees the hold of a table that it may not read")
    sys.exit(1)
