# C1146: Tidemark accepts forms whose dump PostgreSQL 15 refuses

**Open. Found by** a test of `pg_dump`, on real processes. 86331099 has it too.

**How it shows.** A load into PostgreSQL 15 lacks a table with a column `xmin`, a view with a subquery without an alias, and a view with `SELECT a year`. psql reports each error. Without
`ON_ERROR_STOP` it then reads the rows of that table as SQL, which loses the next table's rows too.

**Cause.** Tidemark has no system columns, so it does not reserve their names. A dump prints the stored text of a view, and Tidemark's grammar is wider.

**Considered.** Refusing those column names would break tables that exist, and the restores of their dumps. A dump cannot rename the column. The aliases need the parser to record
their positions. That was not built.

**Test.** `tests/known_issues/dump_has_forms_that_postgresql_refuses.py` is expected to fail.
