# X610: OWNER TO leaves a view without a barrier

**Found by** a test of access rules, on real processes.

**How it showed.** After `OWNER TO`, a materialized view evaluated its conditions on the rows that another owner's plain view hides.

**Cause.** Barriers depend on the owners, and `OWNER TO` planned nothing again.

**Fix.** It plans the materialized view itself again, or those that read the plain view. A new plan also guards the owners of the plain views that it contains.

**Cost and limits.** `OWNER TO` waits for the hydration of each view whose barriers change.

**Tests.** `a_stored_plan_has_the_barriers_of_its_owner` in `crates/sql/tests/statements/dependents.rs`. It was not run on the code of 86331099, whose API its
harness lacks. The reproduction and its control pass on the fixed build.
