"""Two frontends share a range of process identifiers, so `pg_terminate_backend` ends an unrelated session.

Steps: run `tidemark backup` about 2,146 times (90 days of hourly backups), each of which takes a node identifier. Then add a
frontend. Role alice has a session on the old frontend, and role bob an open transaction on the new one. A superuser ends
bob's session with the query of docs/clients.md, "Finding and ending sessions", restricted to `usename = 'bob'`.
Expected: all process identifiers differ, the holds of bob name only bob's session, and alice's session lives on.
With --control there is one backup less.
"""

import concurrent.futures
import shutil

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import is_error, log_message, wait_until

RANGE_COUNT, SESSION_COUNT = 2147, 10

cluster = start_small_cluster(extra_keys=["frontend-01"])
superuser = cluster.open_connection()
superuser.run_query("""CREATE TABLE docks (id int PRIMARY KEY); INSERT INTO docks VALUES (1);
    CREATE ROLE alice LOGIN; CREATE ROLE bob LOGIN; GRANT SELECT ON docks TO alice, bob""")
# Node identifiers follow the order of registration, which is the order of `tidemark.nodes`.
node_names = [name for (name,) in superuser.run_query("SELECT name FROM tidemark.nodes")]
backup_count = RANGE_COUNT - (len(node_names) - node_names.index("frontend-00")) - IS_CONTROL


def run_backup(index):
    output_directory = f"{cluster.directory}/backup-{index}"
    status, output = cluster.run_tool("backup", output_directory)
    if status != 0:
        raise RuntimeError(f"backup {index} exited with status {status}: {output}")
    shutil.rmtree(output_directory)


with concurrent.futures.ThreadPoolExecutor(6) as executor:
    list(executor.map(run_backup, range(backup_count)))
log_message(f"backup_count={backup_count}")
wait_until(lambda: superuser.run_query("SELECT count(*) FROM tidemark.nodes WHERE name LIKE 'backup%'") == [("0",)], 30)
cluster.start_node("frontend-01")
cluster.connect_with_retry(1).close()
log_message("process identifiers:", [cluster.try_query("SELECT pg_backend_pid()", index) for index in range(2)])

alice_sessions = [cluster.open_connection(0, user="alice") for _ in range(SESSION_COUNT)]
bob_sessions = [cluster.open_connection(1, user="bob") for _ in range(SESSION_COUNT)]
bob_sessions[-1].run_query("BEGIN; SELECT * FROM docks")
holders = superuser.run_query(
    "SELECT pid, usename, owner FROM tidemark.holds JOIN pg_stat_activity USING (pid) WHERE owner LIKE '%bob%'"
)
duplicates = superuser.run_query("SELECT pid FROM pg_stat_activity GROUP BY pid HAVING count(*) > 1")
log_message(f"sessions that the hold of bob names: {holders}")
log_message(
    "terminated:",
    superuser.try_query("""SELECT pid, usename, pg_terminate_backend(pid)
    FROM (SELECT pid, usename FROM tidemark.holds JOIN pg_stat_activity USING (pid) WHERE usename = 'bob') holders"""),
)
wait_until(lambda: is_error(bob_sessions[-1].try_query("SELECT 1")), 3)
alice_errors = [result for session in alice_sessions if is_error(result := session.try_query("SELECT * FROM docks"))]

violations = [f"{len(duplicates)} process identifiers name two sessions each"] if duplicates else []
violations += [f"the hold of bob names a session of {user}" for _, user, _ in holders if user != "bob"]
violations += [f"a session of alice ended: {error}" for error in alice_errors]
exit_with_verdict(violations)
