# W602: a printed query captures a qualifier

**Found by** a test of the catalog, on real processes.

**How it showed.** With two entries of `FROM` of one name, `CREATE TABLE AS` stored other rows than its query had. Dumps and `ADD PRIMARY KEY` changed such
views.

**Cause.** All three used a printer that knew no scopes. It aliased one table without its qualifiers, and shortened `s.t.c` to `t.c`.

**Fix.** `CREATE TABLE AS` inserts from its own syntax tree, with its inputs fixed by identifier. The printer now adds an alias only where it must. If that can
conflict, it is an unused name, and the binder decides which qualifiers mean that entry: the printer replaces one reference with a marker and binds up to it
(`binder/qualifiers.rs`). Scopes in the parser would have repeated the rules of `LATERAL`, `ON` and join aliases. Spliced names also get a space where they
would merge with a keyword.

**Cost and limits.** One binding for each ambiguous qualifier, only for inputs that need such an alias. Tables and views that 86331099 has rewritten have lost
their original text, and are not repaired.

**Tests.** `create_table_as_stores_the_rows_of_its_query` in `crates/tidemark/tests/live_changes/definitions.rs`, which fails on the binary of 86331099.
`crates/sql/tests/statements/printed_queries.rs` binds the printed texts of 12 queries after 28 pairs of changes, and compares the plans. The reproduction and
its control pass on the fixed build.
