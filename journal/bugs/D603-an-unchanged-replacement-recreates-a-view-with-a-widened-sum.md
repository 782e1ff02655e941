# D603: an unchanged replacement recreates a view with a widened sum

**Found by** a test of schema changes, on real processes.

**How it showed.** After `int` became `bigint`, an unchanged `CREATE OR REPLACE` or `ADD PRIMARY KEY` dropped and created a view with `sum`, without its
history, grants and indexes.

**Cause.** The column stayed `bigint` while its text bound to `numeric`, so the replacement saw other columns. `ADD PRIMARY KEY` ran that replacement for each
view.

**Fix.** A replacement keeps an integer column if the existing text binds to `numeric` there too, and the new result is provably an integer
(`binder/replacement.rs`, `binder/integral.rs`). That also covers an edited query. `ADD PRIMARY KEY` no longer runs statements; see
[X605](X605-added-key-undoes-revocation.md).

**Cost and limits.** Such a column becomes `numeric` only by dropping the view. History that 86331099 has dropped cannot be recovered.

**Tests.** `a_view_with_the_sum_of_a_widened_column_is_replaced_in_place` in `crates/sql/tests/statements/dependents.rs`. It was not run on the code of
86331099, whose API its harness lacks. `the_views_of_a_table_keep_their_inputs_rows_and_history` in `crates/tidemark/tests/live_changes/primary_keys.rs`, which
fails on the binary of 86331099. The reproduction and its control pass on the fixed build.
