"""A resume of an ordinary role must continue on the relation whose rows it has received, or be refused.

Steps: the role `app` subscribes to `parcels` with `search_path = tenant, public`.
- select: a migration creates `tenant.parcels` while the subscription runs, and grants SELECT after the disconnect.
- usage: `tenant.parcels` exists, and `app` gets USAGE on its schema.
- revoke: `app` follows `tenant.parcels`, and loses USAGE on its schema.
With `--control` the statement names the schema.
Expected: the resume is refused, or the subscriber has no rows once both tables are empty.
"""

from collections import Counter

from answer_helpers import IS_CONTROL, exit_with_verdict, start_small_cluster
from harness import SqlError, log_message

cluster = start_small_cluster()
operator = cluster.open_connection()
operator.run_query("CREATE TABLE clock (id int)")


def read_timestamp():
    return int(operator.run_query("SELECT mz_now(), count(*) FROM clock")[0][0])


CREATE_TABLE = "CREATE TABLE tenant.parcels (id int); INSERT INTO tenant.parcels VALUES (7);"
GRANT_USAGE, GRANT_SELECT = "GRANT USAGE ON SCHEMA tenant TO app;", "GRANT SELECT ON tenant.parcels TO app;"
operator.run_query("CREATE ROLE app LOGIN; CREATE TABLE public.parcels (id int)")
operator.run_query("GRANT SELECT ON public.parcels TO app")
violations = []
for label, schema, setup_sql, connected_sql, disconnected_sql in [
    ("select", "public", GRANT_USAGE, CREATE_TABLE, GRANT_SELECT),
    ("usage", "public", CREATE_TABLE + GRANT_SELECT, "", GRANT_USAGE),
    ("revoke", "tenant", CREATE_TABLE + GRANT_SELECT + GRANT_USAGE, "", "REVOKE USAGE ON SCHEMA tenant FROM app"),
]:
    operator.run_query("DROP SCHEMA IF EXISTS tenant CASCADE")
    operator.run_query(f"CREATE SCHEMA tenant; {setup_sql} DELETE FROM parcels; INSERT INTO parcels VALUES (1)")
    name, counts, migrated_at = f"{schema}.parcels" if IS_CONTROL else "parcels", Counter(), None
    try:
        subscriber = cluster.open_connection(user="app", search_path="tenant, public")
        rows = subscriber.stream_rows(f"COPY (SUBSCRIBE {name} WITH (PROGRESS)) TO STDOUT")
        for timestamp, is_progress, diff, key in rows:
            if is_progress == "f":
                counts[key] += int(diff)
            elif counts and migrated_at is None:
                operator.run_query(connected_sql)
                migrated_at = read_timestamp()
            elif migrated_at and int(timestamp) > migrated_at + 500:
                break
        subscriber.close()
        operator.run_query(disconnected_sql)
        operator.run_query("DELETE FROM tenant.parcels; DELETE FROM public.parcels")
        resume = f"SUBSCRIBE {name} WITH (SNAPSHOT = false) AS OF {int(timestamp) - 1} UP TO {read_timestamp() + 1}"
        for _, diff, key in cluster.open_connection(user="app", search_path="tenant, public").stream_rows(resume):
            counts[key] += int(diff)
    except SqlError as error:
        assert error.state in ("72000", "42501"), error
        log_message(label, "refused:", error)
        continue
    if any(counts.values()):
        violations.append(f"{label}: both tables are empty, and the subscriber has the counts {dict(counts)}")
exit_with_verdict(violations)
