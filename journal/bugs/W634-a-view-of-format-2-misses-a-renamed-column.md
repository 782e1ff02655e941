# W634: a view of format 2 misses a renamed column

**Found by** a test of schema changes, on real processes.

**How it showed.** For views that a32ec70 had created, `RENAME COLUMN` on a view changed the rows of its readers.

**Cause.** Format 2 knew inputs by name. Each renaming operation had to record the identifiers first, and this one did not.

**Fix.** The upgrade identifies all inputs once (`binder/repair.rs`). The columns of a view never move, so for a redefined view it takes them by position, which
repairs a rename under 86331099. A statement with `INPUT` can list them in any order, and keeps the names.

**Cost and limits.** A new operation, `RebindPlainView`. If a reader had `INPUT` in another order and has since lost its statement, the positions are wrong;
`SHOW CREATE` never prints such an order.

**Tests.** `a_view_of_format_2_keeps_the_renamed_column_of_another_view` in `crates/sql/tests/statements/repairs.rs`, which also asserts the wrong plan before
the repair. The reproduction and its control pass on the fixed build.
