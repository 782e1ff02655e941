# W15: a partitioned view fails only in part

**Found by** the independent tester of views (`json_operator_error_in_partitioned_view.py`).

**How it showed.** With a `json` document that has `\u0000`, 8 of 20 lookups of a view of four partitions failed, instead of all. After
a repartitioning, a dependent view kept the error for good.

**Cause.** That of [X1](X1-barrier-bypass.md). The stage planner omitted the stage that gives every partition all errors.

**Fix.** The classification by overload. The stages of a view that is already partitioned are stored, and keep the old shape until its
next generation; the changelog has the step.

**Cost.** One more stage for partitioned views with these operators.

**Test.** `no_overload_fails_that_is_classed_as_total` (expr).
