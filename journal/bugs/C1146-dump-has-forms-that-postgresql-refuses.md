# C1146: Tidemark accepts forms whose dump PostgreSQL 15 refuses

**Open** for the names of system columns. **Found by** a test of `pg_dump`, on real processes. 86331099 has it too.

**How it shows.** A load into PostgreSQL 15 lacks a table with a column `xmin`. psql reports the error. Without `ON_ERROR_STOP` it then reads the rows of that table as SQL, which loses the next table's rows too.
It also lacked a view with a subquery without an alias, with `SELECT a year`, or with a subscript after a call, as in `string_to_array(a, ',')[1]`.

**Cause.** Tidemark has no system columns, so it does not reserve their names. A dump prints the stored text of a view, and Tidemark's grammar is wider.

**Fixed.** The parser records where PostgreSQL needs an alias, `AS` or parentheses, and a dump inserts them (`binder/portable_syntax.rs`). That costs one more parse for each version of a view.

**Considered.** Refusing those column names would break tables that exist, and the restores of their dumps. A dump cannot rename the column.

**Tests.** `a_dump_has_the_grammar_of_postgresql_and_the_types_of_the_original`. `tests/known_issues/dump_has_forms_that_postgresql_refuses.py` is expected to fail.
