"""Queries whose answer differs from that of PostgreSQL 15, from which the expected rows were taken.

The second argument names a case of `CASES`. With `--control` the script runs a similar query without the trigger.
"""

import sys
from dataclasses import dataclass

from answer_helpers import exit_with_verdict, start_small_cluster


@dataclass
class Case:
    setup_statements: list[str]
    query: str
    control_query: str
    # The answer to both queries.
    expected_rows: list[tuple]


SETTING_QUERY = "SELECT set_config('application_name', 'new', false) FROM clients WHERE {}"
CASES = {
    # After the first row has changed the setting, the second row no longer matches.
    "setting_in_where": Case(
        [
            "CREATE TABLE clients (id int, name text)",
            "INSERT INTO clients VALUES (1, 'old'), (2, 'old')",
            "SET application_name = 'old'",
        ],
        SETTING_QUERY.format("name = current_setting('application_name')"),
        SETTING_QUERY.format("name = current_setting('application_name') AND id = 1"),
        [("new",)],
    ),
}

case_name = sys.argv[2]
case = CASES[case_name]
connection = start_small_cluster().open_connection(socket_timeout=30)
for statement in ["CREATE TABLE numbers (n int)", "INSERT INTO numbers VALUES (2)", *case.setup_statements]:
    connection.run_query(statement)
result = connection.try_query(case.control_query if "--control" in sys.argv else case.query)
exit_with_verdict(
    [] if result == case.expected_rows else [f"{case_name} returned {result}, expected {case.expected_rows}"]
)
