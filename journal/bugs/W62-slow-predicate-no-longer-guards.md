# W62: a stored view's long predicate no longer prevents an error below a barrier

**Found by** a comparison of 160 views of the last release after the upgrade, each with stored stages and without. It followed W60.

**How it showed.** One view, written for this suspicion, differed: `WITH w AS MATERIALIZED (SELECT b, sum(10 / b) FROM t GROUP BY b)` with
`b::text NOT LIKE` a pattern of 301 bytes that excludes 0. For a row with 0, its stored stages returned rows, and the new plan gave 22012.

**Cause.** Since X9, the optimizer keeps a function with a literal above 256 bytes above a barrier, also in a stored plan.

**It was wider than the long literal.** I let the last release store 163 random views with a failing row that a predicate excludes. 33 changed their result at the upgrade:

| A predicate no longer reached the row if it | Fix |
|---|---|
| Was slow or built a text, as `lower` and `->>` do, above a barrier | `Barrier` has the field `is_leakproof`. Stored plans lack it, and get the earlier rule. A plain view is bound from its text, so it always gets the new one. |
| Read such a column above `EXCEPT` | The earlier rule returns. `EXCEPT` is no access control, and a barrier above it checks the same columns. |
| Was implied by a join, for a key that can fail | The predicate stays above, and a copy that accepts failing rows moves down. |
| Was implied by a join, for a function of a `DISTINCT` or grouped column | It stays above only if an argument's type has equal values that differ, as `numeric` does. |

The first three left 5 of the 33, and the fourth none.

**Rejected.** Undoing X9 for all materialized views would let a role read hidden values through a view of its own. Planning stored views wholly by the earlier
rules would again split a group of `1.0` and `1.00`.

**What remains.** For that reason, an implied predicate on a function of a grouped `numeric`, float, interval or JSON column no longer prevents an error below the group.
Nor does the copy turn a left join below it into an inner one. A stored view that relied on either fails on a row without a partner, which is K9.

**Cost.** A stored materialized view still evaluates its own predicates on hidden rows, until it is created again. Plans have a new field.

**Tests.** `stored_guards.rs` (statements). With the field removed from the encoded catalog, the same view gets the earlier plan.

**Plain views.** A reviewer found that 5 of 260 random plain views of 0efc66b give an error after the upgrade, all with `MATERIALIZED`. A
plain view is bound from its text, so it gets the new barrier. That stays open: nothing records which release created such a view.

**Closed as documented behaviour.** PostgreSQL 15 gives the same error under another plan, so this is no wrong answer. docs/reference/sql.md describes it under "Results that depend
on the plan", and `relational::plan_dependent_results` tests the error on a row without a partner.
