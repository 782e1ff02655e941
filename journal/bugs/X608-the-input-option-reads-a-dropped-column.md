# X608: the INPUT option reads a dropped column

**Found by** a test of access rules, on real processes.

**How it showed.** A materialized view with `INPUT` returned the values of a dropped column whose name was in use again.

**Cause.** Before its columns were identified, an input matched every stored column by name.

**Fix.** Only visible columns match. The stored environment was right, so the upgrade gives such a view the visible column.

**Cost and limits.** Rows that such a view has archived stay in its history.

**Tests.** `neither_an_added_nor_a_dropped_column_takes_the_name_of_another_one` in `crates/tidemark/tests/live_changes/definitions.rs`, which fails on the
binary of 86331099. The reproduction and its control pass on the fixed build.
