# W4: a stale read sees a transaction's DDL without its rows

**Found by** the tester of the clients (`stale_mode_half_migration.py`).

**Symptom.** While a view lagged, a read in a stale mode used a replaced plain view on the rows from before the migration, and returned the
default of a column that the same transaction had filled. `AS OF` a time before `ADD COLUMN` did the latter too.

**Cause.** Such a read pairs an old timestamp with the current catalog. Only the creation of tables and materialized views bounded it.

**Fix.** A table records when each column was added. The binder lists the plain views and the added columns that a statement uses. The first
read of a stale transaction raises the session floor to the newest of them. A later read, and `AS OF`, give 72000 if one is newer than their timestamp.

**Rejected.** Bounding by the last DDL of any kind makes every stale read wait after an unrelated `GRANT`. Bounding by a table's last
`ADD COLUMN` makes all its retained history unreadable. Binding in the catalog of the timestamp needs a history of catalogs, and changes the
result columns after `Describe`.

**Still open.** System relations show the current catalog at any timestamp. A name resolves in the current catalog too, so after a `DROP`
it can mean a relation later in the search path at a time when it did not. Columns that earlier releases added have no timestamp.

**Cost.** A new field of tables in the stored catalog and in the protocol. A stale read of a new definition can wait for a lagging view.

**Tests.** `definition_times::a_stale_read_sees_no_ddl_without_the_rows_of_its_transaction` and
`as_of_refuses_only_the_queries_that_name_a_later_column` in `view_consistency`.

## Faults that a tester of the fix found

**A regression** (`resume_across_add_column.py`). `SELECT * ... AS OF` and the documented resume of `SUBSCRIBE table` gave 72000 before an
`ADD COLUMN`, so a subscriber lost changes. Such a statement is now bound again with the columns of its timestamp. If it names a later column,
it still gives 72000. If a query has the same result columns in both shapes, it runs in the earlier one. If `*` gives it further result
columns, it runs in the current shape, as in the last release, because `Describe` has announced that shape before the time is known.

**Open again.** In that last case the later column shows its default at earlier times, also if the migration filled it with other values.
A refusal was worse: it made retained history unreadable, whereas a resume delivers the filling as updates at its timestamp.

**An incomplete fix** (`stale_transaction_sees_half_migration.py`). Only queries were checked, and not below a materialized view of their own
transaction. A write that reads now gives 40001 in a stale transaction, and such a view counts as using every column of its inputs.

**Tests.** `a_resume_across_an_added_column_delivers_every_change`, and new cases in the two tests above.

**Tests of what is open.** Expected failures in `tests/known_issues`: `as_of_uses_current_catalog.py` with `added_column`, `system_relation`
and `name_resolution`.

## A second tester

`SELECT ... AS OF` ran in the earlier shape, and the snapshot of `SUBSCRIBE` at the same time in the current one, so the two disagreed. That
snapshot now gives 72000 if the column changes its rows, as a resume does. Still open: `SELECT *` of a `NATURAL JOIN` runs in the current shape and
joins on the later column, so it disagrees with `count(*)` of the same join. The release gave both the same wrong answer. A column name in a
subquery that the earlier shape lacks binds to the outer query, as it did at that time, instead of giving 72000.
