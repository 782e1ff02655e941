"""With a driver that describes a statement first, a resume across a view's new column gives 72000.

With --control the replaced view keeps its columns.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import is_error
from wire import encode_bind, encode_execute, encode_message, encode_parse, run_messages

connection = start_small_cluster().open_connection()
connection.run_query("CREATE TABLE loads (id int PRIMARY KEY); CREATE MATERIALIZED VIEW ids AS SELECT id FROM loads")
token = connection.run_query("SUBSCRIBE ids WITH (RESUME TOKEN) UP TO mz_now() + 500")[-1][2]
added_column = "" if IS_CONTROL else ", id % 2 AS lane"
connection.run_query(f"CREATE OR REPLACE MATERIALIZED VIEW ids AS SELECT id {added_column} FROM loads WHERE id > 0")
parse = encode_parse("SUBSCRIBE ids WITH (RESUME AFTER = $1) UP TO mz_now() + 1", "resume")
run_messages(connection, parse, encode_message(b"D", b"Sresume\0"))
result = run_messages(connection, encode_bind("resume", [token]), encode_execute())
exit_with_verdict([f"the resume gives {result}"] if is_error(result) else [])
