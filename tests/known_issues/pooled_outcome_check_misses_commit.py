"""W1211: the check after a lost connection misses a queued write of a pooled client that has set `DateStyle` as pgbouncer does.

Control: the client spells that statement differently.
"""

import atexit
import os
import shutil
import subprocess
import tempfile

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import Connection, SqlError, wait_until

POOL_PORT = 26432
cluster = start_small_cluster()
frontend_port, administrator = cluster.ports["frontend-00"] + 3, cluster.open_connection()
administrator.run_query("CREATE TABLE ledger (load_id int)")
pool_directory = tempfile.mkdtemp(prefix="pgbouncer-")
atexit.register(shutil.rmtree, pool_directory)
os.chmod(pool_directory, 0o755)
with open(f"{pool_directory}/pgbouncer.ini", "w") as configuration:
    configuration.write(
        f"[databases]\npostgres = host={cluster.host} port={frontend_port} user=postgres\n"
        f"[pgbouncer]\nlisten_addr = {cluster.host}\nlisten_port = {POOL_PORT}\nunix_socket_dir =\n"
        "auth_type = any\npool_mode = transaction\ndefault_pool_size = 1\n"
    )
pool = subprocess.Popen(
    ["/usr/sbin/pgbouncer", "-q", "pgbouncer.ini"], cwd=pool_directory, user="nobody" if os.getuid() == 0 else None
)
atexit.register(pool.kill)


def connect_client():
    try:
        return Connection((cluster.host, POOL_PORT))
    except SqlError:
        return None


writer, other_client = wait_until(connect_client), wait_until(connect_client)
[(stored_pid,)] = writer.run_query("SELECT pg_backend_pid()")
writer.run_query("SET DateStyle = ISO" if IS_CONTROL else "SET DateStyle='ISO, MDY';")
# The pool replaces its session, and another client occupies the new one.
administrator.run_query(f"SELECT pg_terminate_backend({stored_pid})")
wait_until(lambda: not isinstance(connect_client().try_query("SELECT 1"), SqlError))
other_client.run_query("BEGIN")
# The socket stays open and unread, as after a partition.
writer.send_message(b"Q", b"INSERT INTO ledger VALUES (7)\0")
administrator.run_query(f"SELECT pg_terminate_backend({stored_pid})")
checked_rows = administrator.run_query("TABLE ledger AS OF mz_now() + 11000")
other_client.run_query("COMMIT")
has_later_commit = not checked_rows and wait_until(lambda: administrator.run_query("TABLE ledger"), 10)
exit_with_verdict(["the check found no row, and the write then committed"] if has_later_commit else [])
