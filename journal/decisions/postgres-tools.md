# dbt, Alembic and pg_dump

## Problem

dbt failed at its first model, and Alembic at 11 of 15 operations.

## dbt

With `RENAME`, `REFRESH` and `CREATE TABLE AS`, 3 of 5 steps of a project equalled PostgreSQL. The second run failed: dbt predicts what `DROP ... CASCADE` removes
from `pg_depend`, which was empty. The package has materializations with names of their own, because dbt lets a package override a built-in one only behind a flag.

Incremental models need temporary tables, which are not built. They need a schema for each session, a place in the search path, and removal after the loss of a
frontend and in a restore.

## ADD PRIMARY KEY

| Option | Verdict |
|---|---|
| Keep the hidden key, and enforce uniqueness through an index | Not built. Every insert would have to read, and `ON CONFLICT` would need a second path. |
| Change the key of the store at a cut | Not built. It keeps the history and the subscribers, but touches the log, checkpoints and archives. |
| Move the rows to a new table in the same transaction | Chosen. It is only existing statements. It ends the table's subscribers, and is refused under retained history. |

A replaced view needs its former input until the switch. So under materialized views the old table is dropped after the commit, and stays if the session is lost.

## pg_dump

Its statements were logged on PostgreSQL and replayed, which showed all missing relations in one run. The wrong guess was that it compares `tableoid` only with
`regclass` values. It has PostgreSQL's numbers compiled in. It dumps every schema that is not called `pg_*`, so `tidemark` is the member of a built-in extension.
`pg_get_viewdef` qualifies all names, and expands `*`, only when the search path is empty, so other users still see their own text.

## Next steps

1. Temporary tables.
2. A statement that changes a type with a rewrite, on the steps of `ADD PRIMARY KEY`.
3. Renaming a column of a materialized view hydrates it again, although its dataflow is the same.
4. The history of the catalog stores a whole item for each comment and owner.
