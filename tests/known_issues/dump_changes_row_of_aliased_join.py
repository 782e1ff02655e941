"""W647: after ADD COLUMN, the printed query of a view gives another whole row of an aliased join than the view.

Control: the table gains no column.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster

session = start_small_cluster().open_connection()
session.run_query("CREATE TABLE loads (id int); CREATE TABLE docks (id int, name text)")
session.run_query("INSERT INTO loads VALUES (1); INSERT INTO docks VALUES (1, 'north')")
session.run_query("CREATE VIEW report AS SELECT to_jsonb(joined) FROM (loads JOIN docks USING (id)) AS joined")
if not IS_CONTROL:
    session.run_query("ALTER TABLE loads ADD weight int")
[(printed_query,)] = session.run_query("SELECT pg_get_viewdef('report'::regclass)")
actual, expected = session.run_query(printed_query), session.run_query("TABLE report")
exit_with_verdict([] if actual == expected else [f"the printed query gives {actual}, and the view {expected}"])
