# D1144: the rows of a table without columns do not load from a dump

**Found by** a test of `pg_dump`, on real processes. 86331099 has it too.

**How it showed.** The dump has one empty line for each row, and `COPY` refused those with `found 1 fields, expected 0`.

**Cause.** The reader of text and CSV gives an empty line one field.

**Fix.** An empty line has no field if the table has no column. Any other line is still refused, as in PostgreSQL. It costs nothing.

**Tests.** `an_empty_line_is_a_row_of_a_table_without_columns` and `a_dump_has_the_grammar_of_postgresql_and_the_types_of_the_original`.
