# W1142: after a widened column, the readers of a materialized `sum` have other rows in a loaded dump

**Found by** a test of `pg_dump`, on real processes. It is a remainder of [W638](W638-a-widened-column-rounds-a-view.md).

**How it showed.** After `ALTER weight TYPE bigint`, the column `sum(weight) w` stays `bigint`. In the loaded dump it was `numeric`, so a reader's `w / n` was no integer division.

**Cause.** Only the plan has the cast that keeps the type, and a dump prints the text.

**Fix.** The query of a materialized view is bound for the dump, and each column whose type differs from its result gets a cast (`binder/dumped_query.rs`).

**Cost and limits.** The first read of `tidemark.definitions` after a change binds that view once. `SHOW CREATE` and `pg_get_viewdef` with a search path keep the text, because a replacement with it must do
nothing. A new view from that text has the same values as `numeric`.

**Tests.** `a_dump_keeps_the_column_types_of_a_view_whose_input_was_widened` and `a_dump_has_the_grammar_of_postgresql_and_the_types_of_the_original`.
Both fail without the casts, the second with 2.5 for an integer division.
