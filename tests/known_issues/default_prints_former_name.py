"""C643: pg_get_expr prints the former name of a relation that a default names.

Control: the relation keeps its name.
"""

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster

session = start_small_cluster().open_connection()
name = "docks" if IS_CONTROL else "gates"
session.run_query("CREATE TABLE docks (id int)")
session.run_query("CREATE TABLE scans (origin oid DEFAULT 'docks'::regclass)")
if not IS_CONTROL:
    session.run_query(f"ALTER TABLE docks RENAME TO {name}")
[(default,)] = session.run_query("SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef")
exit_with_verdict([] if name in default else [f"the default is printed as {default}"])
