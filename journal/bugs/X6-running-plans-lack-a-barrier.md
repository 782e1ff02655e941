# X6: a running plan lacks the barrier that a `REVOKE` calls for

**Found by** the independent testers of guards and of answers (`stored_plan_lacks_barrier.py`, `subscription_lacks_barrier.py`).

**How it showed.** A materialized view or a subscription over another owner's plain view failed on a hidden row that was written after its
role had lost `SELECT` on the table.

**Cause.** The barrier is decided once, when the query is bound.

**Fix.** A materialized view gets the barrier around every plain view of another owner, whatever its owner may read today. A subscription ends
with 42501 when a table below one of its plain views becomes hidden; its resume has the barrier.

**Not covered.** A materialized view that an earlier release created keeps its stored plan. The changelog has the step.

**Cost.** Fallible predicates of such a view are applied above the plain view's joins.

**Test.** `a_running_plan_sees_no_row_that_a_revocation_hides` (access).
