"""A pipeline whose client waits for its last result gets its conflict in response to Sync, which psycopg cannot handle.

Control: the other session writes nothing.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import SqlError
from wire import encode_message, encode_statement

UPDATE = "UPDATE docks SET pallets = pallets + 1"
cluster = start_small_cluster()
connection, other = cluster.open_connection(), cluster.open_connection()
other.run_query("CREATE TABLE docks (id int PRIMARY KEY, pallets int); INSERT INTO docks VALUES (1, 0)")
connection.socket.sendall(encode_statement(UPDATE) + encode_message(b"H"))
results = connection.read_results()
next(results)
if not IS_CONTROL:
    other.run_query(UPDATE)
connection.socket.sendall(encode_message(b"S"))
violations = []
try:
    list(results)
except SqlError as error:
    violations.append(f"the response to Sync is {error.state}")
exit_with_verdict(violations)
