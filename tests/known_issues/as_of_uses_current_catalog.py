"""A query `AS OF` a time before DDL must give the answer of that time, or 72000.

The second argument names a case of `CASES`. The script runs its query, then its DDL, and then the query again `AS OF` the
time of the first run. `--control` omits the DDL.
"""

import sys

from answer_helpers import exit_with_verdict
from harness import Cluster, is_error

# The query and the DDL of each case.
CASES = {
    "added_column": (
        "SELECT * FROM parcels",
        "BEGIN; ALTER TABLE parcels ADD COLUMN status text DEFAULT 'new'; UPDATE parcels SET status = 'sent'; COMMIT",
    ),
    "system_relation": ("SELECT relname FROM pg_class WHERE relname = 'docks'", "CREATE TABLE docks (id int)"),
    "name_resolution": ("SELECT id FROM parcels", "DROP TABLE public.parcels"),
}

case_name = sys.argv[2]
query, ddl = CASES[case_name]
cluster = Cluster(ingest_count=1, frontend_count=1, flags={"coordinator": ["--log-replicas=1", "--default-history=1h"]})
connection = cluster.open_connection(socket_timeout=30)
for statement in (
    "CREATE SCHEMA fallback",
    "CREATE TABLE public.parcels (id int PRIMARY KEY)",
    "CREATE TABLE fallback.parcels (id int PRIMARY KEY)",
    "INSERT INTO fallback.parcels VALUES (2)",
    "INSERT INTO public.parcels VALUES (1)",
    "SET search_path = public, fallback",
):
    connection.run_query(statement)
expected_rows = connection.run_query(query)
[(timestamp,)] = connection.run_query("SELECT mz_now() FROM public.parcels")
if "--control" not in sys.argv:
    connection.run_query(ddl)
result = connection.try_query(f"{query} AS OF {timestamp}")
is_correct = result == expected_rows or (is_error(result) and result.state == "72000")
exit_with_verdict([] if is_correct else [f"{case_name} returned {result}, expected {expected_rows} or 72000"])
