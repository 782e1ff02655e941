# C663: an added key pins an unused column

**Found by** a test of the catalog, on real processes.

**How it showed.** After `ADD PRIMARY KEY`, the drop of a column that no view used gave 42P10.

**Cause.** It stored the printed text of each view, which has an alias for every column.

**Fix.** The texts stay as they are; see [X605](X605-added-key-undoes-revocation.md). A stored text may also have more aliases than its input has columns, which
covers the views that 86331099 has rewritten.

**Cost and limits.** None.

**Tests.** `the_views_of_a_table_keep_their_inputs_rows_and_history` in `crates/tidemark/tests/live_changes/primary_keys.rs`, which fails on the binary of
86331099. The reproduction and its control pass on the fixed build.
