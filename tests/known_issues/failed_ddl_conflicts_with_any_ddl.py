"""C150: a transaction whose DROP CLUSTER failed in a savepoint gets 40001 from unrelated DDL during its commit.

The other session's DDL never pauses, and one conflict in 30 commits suffices. Control: a DROP TABLE fails instead.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from disk_helpers import start_thread
from harness import is_error

cluster = start_small_cluster()
importer, operator = cluster.open_connection(), cluster.open_connection()
importer.run_query("CREATE TABLE scans (id int)")


def run_unrelated_ddl():
    while True:
        operator.try_query("CREATE VIEW draft AS SELECT 1")
        operator.try_query("DROP VIEW draft")


start_thread(run_unrelated_ddl)
for attempt in range(30):
    importer.run_query("BEGIN; INSERT INTO scans SELECT generate_series(1, 20000); SAVEPOINT attempt")
    assert is_error(importer.try_query(f"DROP {'TABLE' if IS_CONTROL else 'CLUSTER'} missing"))
    importer.run_query("ROLLBACK TO attempt")
    if is_error(result := importer.try_query("COMMIT")):
        exit_with_verdict([f"the commit gives {result} in attempt {attempt}"])
exit_with_verdict([])
