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
`SELECT * ... AS OF` a time before `ADD COLUMN` is now an error; the earlier columns stay readable by name.

**Tests.** `definition_times::a_stale_read_sees_no_ddl_without_the_rows_of_its_transaction` and
`as_of_refuses_only_the_queries_that_use_a_later_column` in `view_consistency`.
