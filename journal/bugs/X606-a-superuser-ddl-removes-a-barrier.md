# X606: a superuser's DDL removes a barrier

**Found by** a test of the catalog, on real processes.

**How it showed.** After a superuser's `ADD PRIMARY KEY`, the conditions of another role's view ran on rows that a plain view hides.

**Cause.** The barriers were decided for the role that ran the statement. So did its `CREATE OR REPLACE`.

**Fix.** Both bind the stored plan as the owner of the view. The upgrade does that for existing views.

**Cost and limits.** A second binding if another role replaces the view.

**Tests.** `a_stored_plan_has_the_barriers_of_its_owner` in `crates/sql/tests/statements/dependents.rs`. It was not run on the code of 86331099, whose API its
harness lacks. The reproduction and its control pass on the fixed build.
