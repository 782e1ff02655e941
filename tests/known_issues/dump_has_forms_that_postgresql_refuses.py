"""C1146: Tidemark accepts a column `xmin`, and PostgreSQL 15 refuses its dump.

With `--control`, the column has another name.
"""

import subprocess

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import Connection
from upstream import PORT, Upstream


def copy_with_dump(source_address, target_address):
    """Loads the output of `pg_dump` for `source_address` into `target_address`, and prints the errors of `psql`."""

    def list_arguments(address):
        return ["-h", address[0], "-p", str(address[1]), "-U", "postgres", "postgres"]

    dump = subprocess.run(["pg_dump", *list_arguments(source_address)], stdout=subprocess.PIPE, check=True).stdout
    subprocess.run(["psql", "-qX", *list_arguments(target_address)], input=dump, stdout=subprocess.DEVNULL, check=True)


def get_sql_address(cluster):
    return cluster.host, cluster.ports["frontend-00"] + 3


source = start_small_cluster()
session = source.open_connection()
column = "x_min" if IS_CONTROL else "xmin"
session.run_query(f"CREATE TABLE areas (id int PRIMARY KEY, {column} int); INSERT INTO areas VALUES (1, 2)")
session.run_query("CREATE TABLE loads (id int PRIMARY KEY); INSERT INTO loads VALUES (1), (2)")
target_address = (Upstream().host, PORT)
copy_with_dump(get_sql_address(source), target_address)
target_session = Connection(target_address)
violations = []
for query in ["SELECT id FROM areas", "SELECT count(*) FROM loads"]:
    expected, actual = session.run_query(query), target_session.try_query(query)
    if actual != expected:
        violations.append(f"{query}: expected {expected}, but the loaded dump gives {actual}")
exit_with_verdict(violations)
