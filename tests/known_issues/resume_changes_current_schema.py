"""A subscription that uses current_schema() must not resume with another value of it.

Steps: subscribe to `... WHERE tenant = current_schema()` with `search_path = acme, public`. The schema `acme` is created
(`--control`: another schema). The subscription continues past that time, disconnects and resumes. All rows are deleted.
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


QUERY = "SELECT id FROM public.parcels WHERE tenant = current_schema()"
operator.run_query("CREATE TABLE parcels (id int, tenant text); INSERT INTO parcels VALUES (1, 'public'), (2, 'acme')")
counts, migrated_at = Counter(), None
try:
    subscriber = cluster.open_connection(search_path="acme, public")
    rows = subscriber.stream_rows(f"COPY (SUBSCRIBE ({QUERY}) WITH (PROGRESS)) TO STDOUT")
    for timestamp, is_progress, diff, key in rows:
        if is_progress == "f":
            counts[key] += int(diff)
        elif counts and migrated_at is None:
            operator.run_query(f"CREATE SCHEMA {'other' if IS_CONTROL else 'acme'}")
            migrated_at = read_timestamp()
        elif migrated_at and int(timestamp) > migrated_at + 500:
            break
    subscriber.close()
    operator.run_query("DELETE FROM parcels")
    resume = f"SUBSCRIBE ({QUERY}) WITH (SNAPSHOT = false) AS OF {int(timestamp) - 1} UP TO {read_timestamp() + 1}"
    for _, diff, key in cluster.open_connection(search_path="acme, public").stream_rows(resume):
        counts[key] += int(diff)
except SqlError as error:
    assert error.state == "72000", error
    log_message("refused:", error)
    exit_with_verdict([])
exit_with_verdict([f"the table is empty, and the subscriber has the counts {dict(counts)}"] * any(counts.values()))
