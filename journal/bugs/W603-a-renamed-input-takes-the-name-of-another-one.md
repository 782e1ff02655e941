# W603: a renamed input takes the name of another one

**Found by** a test of the catalog, on real processes.

**How it showed.** After an input got the name of another, `ADD PRIMARY KEY` and the statement of `SHOW CREATE` made a view read one table twice.

**Cause.** An unqualified name means the first `INPUT` that has it. The renamed input kept its position in that list.

**Fix.** `SHOW CREATE` lists the renamed inputs last, and the text qualifies those. `ADD PRIMARY KEY` prints nothing; see
[X605](X605-added-key-undoes-revocation.md).

**Cost and limits.** None. A view that 86331099 has rewritten is not repaired.

**Tests.** `the_views_of_a_table_keep_their_inputs_rows_and_history` in `crates/tidemark/tests/live_changes/primary_keys.rs`, which fails on the binary of
86331099. `crates/sql/tests/statements/printed_queries.rs` covers `SHOW CREATE`. The reproduction and its control pass on the fixed build.
