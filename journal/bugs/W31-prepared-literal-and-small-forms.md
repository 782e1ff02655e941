# W31: a prepared literal follows `SET TimeZone`, and four smaller differences

**Found by** the tester of answers (`prepared_literal_follows_time_zone.py`, `small_sql_differences.py`).

| Symptom | Cause | Fix |
|---|---|---|
| A prepared `DELETE ... WHERE seen_at < '2024-01-01 05:00'` removed other rows after `SET TimeZone`. | The statement was bound again in the new zone. | Its literals keep the zone of its preparation, as those of a view do. Casts and functions use the new one. |
| `row_to_json(d)` of `docks d (a, b)` had the keys `a` and `b`. | It used the names of the scope. | The row of a table or a view has the names of the catalog. |
| `ROWS $1 PRECEDING` and offsets above 32 bits gave 42601. | The parser read a `u32`. | An offset is any expression without columns. `WindowExpr::VariableFrame` holds it until its parameters are bound. |
| `USING (c) AS j` gave 42601. | It was not parsed. | The alias names the merged columns. |
| `unnest(a, b)` in `FROM` gave 42883. | It was not bound. | It is one `unnest` for each array, in lockstep. |

**After DDL** on its tables or a change of `search_path`, PostgreSQL reads the literals again in the zone of that time, and now Tidemark does too. My first
version did so whenever the plan was invalid. But a plan is also invalid for the older catalog of a stale read, so a `DELETE` could have changed its meaning
without any DDL. Now only a new column, index or relation behind one of the names counts. PostgreSQL also parses again at any other invalidation of its cache, such as
by `GRANT` or by the `ANALYZE` of autovacuum, so no application can rely on the exact moment.

**Cost.** A prepared statement that runs in another zone allocates a bind context for each execution. The plan type has a new variant, which the plan of a
materialized view never contains.

**Tests.** `execute_and_settings_convert_values_as_postgresql_does` and `less_common_query_forms_give_the_rows_of_postgresql` in `relational`.
