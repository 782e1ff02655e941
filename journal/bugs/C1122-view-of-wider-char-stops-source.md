# C1122: a longer `char` or a more precise `interval` stops a source if a materialized view selects it

**Found by** a test of sources on real processes. It is a remainder of C777.

**How it showed.** After `char(2)` became `char(4)` upstream, the source stopped, because the view's column "cannot hold its result".

**Cause.** The table accepted every type with the same encoding, but the view only those that also keep the text of stored values. The view is hydrated again, so it needs no more than the table.

**Fix.** Both use `is_wider_type` (sql/src/binder/widening.rs).

**Cost.** None.

**Test.** `a_materialized_view_follows_a_wider_column_that_it_selects` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails on a06c800f.
