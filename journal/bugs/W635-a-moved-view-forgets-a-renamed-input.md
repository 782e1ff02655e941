# W635: a moved view forgets a renamed input

**Found by** a test of the catalog, on real processes.

**How it showed.** A view of a32ec70 that moved to another cluster during a swap of tables named the other table afterwards.

**Cause.** The rename recorded the identifier without a revision, and the older copy in `ReplaceDefinition` overwrote it.

**Fix.** The upgrade identifies all inputs, so nothing is recorded later ([W634](W634-a-view-of-format-2-misses-a-renamed-column.md)). If a name is not among
the view's dependencies, it takes the only unclaimed dependency, or else fails the view.

**Cost and limits.** If both swapped tables were inputs of that view, the upgrade cannot detect the swap.

**Tests.** `a_view_that_has_lost_the_identifier_of_a_renamed_table_finds_it_among_its_dependencies` in `crates/sql/tests/statements/repairs.rs`. It was not run
on the code of 86331099, whose API its harness lacks. The reproduction and its control pass on the fixed build.
