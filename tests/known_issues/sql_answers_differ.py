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


GROUPING_QUERY = "SELECT n > 1, {0} FROM numbers GROUP BY GROUPING SETS ((n > 1), ({0})) ORDER BY 1, 2"
SETTING_QUERY = "SELECT set_config('application_name', 'new', false) FROM clients WHERE {}"
PREPARE_STATEMENT = "PREPARE {} AS SELECT count(*) FROM events WHERE seen_at < '2024-01-01 05:00'"
CORRELATED_QUERY = (
    "SELECT (WITH RECURSIVE r (i) AS (SELECT n UNION ALL SELECT {} i + 1 FROM r WHERE i < 4) SELECT count(*) FROM r) "
    "FROM numbers"
)
JOIN_QUERY = (
    "WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r {}) SELECT i FROM r JOIN numbers ON i >= n LIMIT 2"
)
CASES = {
    "grouping_keys": Case(
        [], GROUPING_QUERY.format("n::bigint > 1"), GROUPING_QUERY.format("n::bigint > 0"), [("t", None), (None, "t")]
    ),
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
    # The literal is 05:00 UTC at first, and 10:00 UTC when PostgreSQL reads it again after the DDL.
    "prepared_literal": Case(
        [
            "CREATE TABLE events (seen_at timestamptz)",
            "INSERT INTO events VALUES ('2024-01-01 07:00+00')",
            "SET TimeZone = 'UTC'",
            PREPARE_STATEMENT.format("before_ddl"),
            "SET TimeZone = 'America/New_York'",
            "ALTER TABLE events ADD COLUMN note text",
            PREPARE_STATEMENT.format("after_ddl"),
        ],
        "EXECUTE before_ddl",
        "EXECUTE after_ddl",
        [("1",)],
    ),
    "correlated_recursion": Case([], CORRELATED_QUERY.format("DISTINCT"), CORRELATED_QUERY.format(""), [("3",)]),
    # The timeout bounds the memory of the endless recursion.
    "recursion_under_join": Case(
        ["SET statement_timeout = '2s'"], JOIN_QUERY.format(""), JOIN_QUERY.format("WHERE i < 3"), [("2",), ("3",)]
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
