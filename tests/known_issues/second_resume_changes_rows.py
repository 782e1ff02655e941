"""A subscriber that was disconnected during ADD COLUMN must not diverge at its second resume.

Steps: take a snapshot and disconnect. A migration adds columns (`--control`: to an unrelated table). Resume past the
migration and disconnect. Delete all rows, and resume again. The subscriber keeps only the first column.
Expected: 72000, or the subscriber has no rows.
"""

from collections import Counter

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import SqlError, log_message

cluster = start_small_cluster()
operator = cluster.open_connection()
operator.run_query("CREATE TABLE clock (id int)")


def read_timestamp():
    return int(operator.run_query("SELECT mz_now(), count(*) FROM clock")[0][0])


violations = []
for query, added_columns in [
    ("SELECT * FROM parcels NATURAL JOIN routes", {"parcels": "version", "routes": "version"}),
    ("SELECT to_jsonb(parcels), * FROM parcels", {"parcels": "version"}),
    ("SELECT * FROM parcels WHERE id IN (SELECT dock FROM routes)", {"parcels": "version", "routes": "dock"}),
]:
    operator.run_query("DROP TABLE IF EXISTS parcels, routes, unrelated")
    operator.run_query("CREATE TABLE parcels (id int, dock int); CREATE TABLE routes (id int)")
    operator.run_query("CREATE TABLE unrelated (id int)")
    operator.run_query("INSERT INTO parcels VALUES (1, 1); INSERT INTO routes VALUES (1)")
    migration = "; ".join(f"ALTER TABLE {table} ADD COLUMN {column} int" for table, column in added_columns.items())
    if IS_CONTROL:
        migration = "ALTER TABLE unrelated ADD COLUMN version int"
    counts, position = Counter(), read_timestamp()
    try:
        for sql in ("", migration, "DELETE FROM parcels"):
            operator.run_query(sql)
            end = read_timestamp()
            statement = f"SUBSCRIBE ({query}) WITH (SNAPSHOT = {not sql}) AS OF {position} UP TO {end + 1}"
            for _, diff, key, *_ in cluster.open_connection().stream_rows(statement):
                counts[key] += int(diff)
            position = end
    except SqlError as error:
        assert error.state == "72000", error
        log_message(query, "is refused:", error)
        continue
    if any(counts.values()):
        violations.append(f"{query} is empty, and the subscriber has the counts {dict(counts)}")
exit_with_verdict(violations)
