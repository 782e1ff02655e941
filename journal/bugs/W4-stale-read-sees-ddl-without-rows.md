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

**Cost.** A new field of tables in the stored catalog and in the protocol. A stale read of a new definition can wait for a lagging view.

**Tests.** `definition_times::a_stale_read_sees_no_ddl_without_the_rows_of_its_transaction` and
`as_of_refuses_only_the_queries_that_name_a_later_column` in `view_consistency`.

## Faults that a tester of the fix found

**A regression** (`resume_across_add_column.py`). `SELECT * ... AS OF` and the documented resume of `SUBSCRIBE table` gave 72000 before an
`ADD COLUMN`, so a subscriber lost changes. Such a statement is now bound again with the columns of its timestamp. If it names a later column,
it still gives 72000. If a query has the same result columns in both shapes, it runs in the earlier one. If `*` gives it further result
columns, it runs in the current shape, as in the last release, because `Describe` has announced that shape before the time is known.

**An incomplete fix** (`stale_transaction_sees_half_migration.py`). Only queries were checked, and not below a materialized view of their own
transaction. A write that reads now gives 40001 in a stale transaction, and such a view counts as using every column of its inputs.

**Tests.** `a_resume_across_an_added_column_delivers_every_change`, and new cases in the two tests above.

## A second tester

`SELECT ... AS OF` ran in the earlier shape, and the snapshot of `SUBSCRIBE` at the same time in the current one, so the two disagreed. That
snapshot now gives 72000 if the column changes its rows, as a resume does. A column name in a
subquery that the earlier shape lacks binds to the outer query, as it did at that time.

## One catalog for a statement

Three uses of the current catalog remained.

| Use | Fix |
|---|---|
| `*` showed a later column's default, and `NATURAL JOIN` joined on it. | The statement runs in the earlier shape, and its unsent description is replaced (see C36). If the client already has the description, it gets 72000. |
| After a `DROP`, a name meant a relation later in the search path. | The catalog records the drop while another schema has that name. The binder lists the names that the search path skipped. |
| System relations and `current_schema()` showed later DDL. | The catalog records its last change, and the last one of its schemas. |

The last two count as definitions: they raise the floor of a stale read, or give 72000. Answering instead needs a history of catalogs, without a bound under
`RETAIN HISTORY`. A query of system relations alone also raises the floor to the DDL that it shows. `pg_type` is constant and `pg_namespace` has its own time,
so a driver's type lookup rarely does.

A resume still has the current columns if they only add to each row, which the optimizer decides. The subscriber needs the updates that fill the column.

A tester of the core found a fourth (`own_write_sees_half_migration.py`). After an own write, a stale transaction evaluated the definition of a materialized view
that was newer than its timestamp, so no worker compared that with the view's since. The evaluation now gives 72000 itself.

**What the stored data do not allow.** Earlier releases recorded no time for a drop or an added column.

**Cost.** A field in the stored catalog and in the protocol. With drivers that describe a statement first, `SELECT * ... AS OF` before an `ADD COLUMN` must name its columns.

**Tests.** The module `historical_catalogs`. One expectation of `as_of_refuses_only_the_queries_that_name_a_later_column` had the default, and now lacks the column.

## With a versioned catalog

A read now binds in [the catalog of its timestamp](../decisions/versioned-catalog.md), which replaces the times above. A client that never asked for a description gets the
earlier columns instead of 72000.

For times before an upgrade from a4d2dbe or 0efc66b, the log entries after the coordinators' last snapshot give exact versions. Before that, a read gives 72000 if it uses a
column that those releases added, reads system relations, or finds a relation behind another schema of its path while some item identifier is missing from the catalog.

**Two assumptions remain.** Gaps in the identifiers do not prove a drop, because a transaction reserves eight. Nearly every catalog has such gaps for schemas too, so a
`$user` schema can have been dropped anywhere, and refusing for it would refuse every unqualified name under the default path. It counts only if it existed at the upgrade.
And a backup by a32ec70 of a deployment that it upgraded directly from a4d2dbe has no time for that upgrade: its undated columns are recognized, and its undated drops are not.

**Test.** `only_the_reads_that_depend_on_undated_ddl_are_refused` (disk_format).

## What no upgrade can detect

In history A, 0efc66b creates the schema `feed` with a table `t` beside `public.t`, and later drops that schema. History B does the same with a schema `other`. That release stores only
the counters of identifiers for dropped objects, and both histories advance them equally. After the coordinators' next snapshot the stored catalogs are equal, although `t` meant
`feed.t` for the role `feed` in A, and `public.t` in B. A read gets the right rows of `public.t` in both; in A it should fail, because the table that it meant is gone.

For the backup, A runs on a4d2dbe and drops `s.t` while `public.t` exists. B runs on a32ec70 and drops `s.u` instead, which it does not record, since no other schema has that name.
After one further equal statement on a32ec70, both have the same change times, no upgrade in the manifest, and the same counters.

The only sound rule refuses A and B alike. B is any deployment that ever used DDL in a transaction, so that rule would refuse every unqualified name in nearly all retained history of
those releases. The fault model states both cases instead.
