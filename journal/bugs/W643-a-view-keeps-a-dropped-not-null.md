# W643: a view keeps a dropped NOT NULL

**Found by** a test of schema changes, on real processes.

**How it showed.** After `DROP NOT NULL, SET NOT NULL` in one statement and a later `DROP NOT NULL`, `NOT IN` over a NULL had a row.

**Cause.** The first statement marked the column as formerly nullable without an impact. The second compared two new bindings, neither of which relied on the
constraint.

**Fix.** That mark is an impact, and a dependent is compared with its stored plan, over the columns that its inputs had.

**Cost and limits.** A view hydrates again whenever its stored plan differs from its text, also for a harmless reason such as a barrier that it no longer needs.

**Tests.** `every_pair_of_changes_keeps_all_views_equal_to_their_queries` in `crates/sql/tests/statements/dependents.rs`. It was not run on the code of
86331099, whose API its harness lacks. It binds every view again after each statement. The simulator has no such check. The reproduction and its control pass on
the fixed build.
