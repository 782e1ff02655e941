# D1140: a dump prints a default without the parentheses that `CREATE TABLE` needs

**Found by** a test of `pg_dump`, on real processes. 86331099 has it too.

**How it showed.** `SET DEFAULT now() AT TIME ZONE 'utc'` was dumped as it was written. PostgreSQL refused that `CREATE TABLE`, and psql then read the table's rows as SQL, which lost the next
table's rows too. A default such as `true AND false` that 86331099 had stored failed in Tidemark as well.

**Cause.** Tidemark's own parser decided whether parentheses are needed, and it accepts more after `DEFAULT` than PostgreSQL. Only new defaults and `SHOW CREATE` got them, not `pg_attrdef`.

**Fix.** The system relations print each stored default in parentheses if it has an operator that is a keyword (`binder/portable_syntax.rs`).

**Cost.** `pg_get_expr` and `information_schema.columns` print those defaults in parentheses, as PostgreSQL does.

**Tests.** `a_dump_has_the_grammar_of_postgresql_and_the_types_of_the_original`, which loads into both systems, and `a_default_of_an_earlier_release_is_printed_in_parentheses`.
Both fail if `format_portable_default` adds no parentheses, the first with PostgreSQL's syntax error.
