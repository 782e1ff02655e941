"""A pipeline that ends with a query reports its conflict in response to Sync, which psycopg cannot handle.

Expected: the error replaces the completion of the last statement.
"""

from answer_helpers import exit_with_verdict, start_small_cluster
from harness import SqlError
from wire import encode_message, encode_statement

UPDATE = "UPDATE docks SET pallets = pallets + 1"
cluster = start_small_cluster()
connection, other = cluster.open_connection(), cluster.open_connection()
other.run_query("CREATE TABLE docks (id int PRIMARY KEY, pallets int); INSERT INTO docks VALUES (1, 0)")
connection.socket.sendall(encode_statement(UPDATE) + encode_message(b"H"))
results = connection.read_results()
received, violations = [next(results)], []
other.run_query(UPDATE)
connection.socket.sendall(encode_statement("TABLE docks") + encode_message(b"S"))
try:
    received.extend(results)
except SqlError as error:
    if "SELECT 1" in received:
        violations.append(f"the response to Sync is {error.state}")
exit_with_verdict(violations)
