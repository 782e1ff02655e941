# W637: an unchanged option has no guard

**Found by** a test of the catalog, on real processes.

**How it showed.** An acknowledged `RETAIN HISTORY` in an otherwise unchanged replacement was not set, after a concurrent `RESET`.

**Cause.** An option that the view already had gave neither an operation nor a condition.

**Fix.** It gives a condition. The same was missing for `PARTITIONS`, the inputs of an unchanged definition, an unchanged `SET CLUSTER` or schema owner, and `IF
[NOT] EXISTS` of columns and constraints.

**Cost and limits.** Three new variants of `CatalogCondition`.

**Tests.** `a_statement_without_an_effect_conflicts_with_a_change_that_gives_it_one` in `crates/sql/tests/statements/guards.rs`. It was not run on the code of
86331099, whose API its harness lacks. The reproduction and its control pass on the fixed build.
