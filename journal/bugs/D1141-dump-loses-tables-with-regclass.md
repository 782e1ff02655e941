# D1141: a dump loses the rows of a table with a `regclass` column, and a table whose default names a later relation

**Found by** a test of `pg_dump`, on real processes. 86331099 has both.

**How it showed.** `COPY FROM` refused the names that `COPY TO` prints, with 0A000. A table was created before the relation of its `regclass` default, so that statement failed, also in PostgreSQL.

**Cause.** The decoder has no catalog. `pg_depend` had no row for a default or a check.

**Fix.** The decoder reads such a field as text, and the session resolves it as it would a literal (`copy/object_names.rs`). `pg_depend` has the relations whose OIDs are constants of a default or a check.
`pg_dump` then orders them first, or adds the default or the check with `ALTER TABLE`.

**Cost.** One binding for each distinct name of a block. The error for an unknown name has no line number. Other tables are loaded as before.

**Tests.** `the_output_of_pg_dump_loads_into_postgres_and_tidemark` (clients), and `a_default_and_a_check_depend_on_the_relations_that_they_name` (live_changes).
