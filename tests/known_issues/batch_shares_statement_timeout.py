"""Consecutive queries of a string or a pipeline share one statement_timeout, and the first gets the error.

Each query takes about a fifth of the timeout. PostgreSQL 15 applies the timeout to each statement and answers all.
With --control a SHOW separates the queries, so they run one at a time.
"""

import sys

from harness import Cluster, is_error, time_query
from wire import IS_CONTROL, check_result, encode_statement, run_messages

connection = Cluster(frontend_count=1).open_connection(socket_timeout=60)
query = "SELECT count(*) FROM generate_series(1, 200000) g WHERE md5(g::text) LIKE 'aa%'"
timeout_ms = int(5000 * max(time_query(connection, query) for _ in range(3)))
connection.run_query(f"SET statement_timeout = {timeout_ms}")
statements = ["SELECT 1"] + ([query, "SHOW jit"] if IS_CONTROL else [query]) * 30
results = {
    "string": connection.try_query("; ".join(statements)),
    "pipeline": run_messages(connection, *map(encode_statement, statements)),
}
outcomes = [
    check_result(f"{form} with a timeout of {timeout_ms} ms", result if is_error(result) else "rows", "rows")
    for form, result in results.items()
]
sys.exit(0 if all(outcomes) else 1)
