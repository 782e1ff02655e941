# K9: a materialized view fails on a row that no result needs

**Found by** the comparison with PostgreSQL (journal/decisions/guarded-errors.md).

**How it showed.** (1) A view failed in a subquery although its outer query had no rows, or although a `CASE` skipped the subquery and the error
was an overflow. (2) The one-shot `WHERE 1 = 0 AND 1/0 > id` failed.

**Cause.** (1) A dataflow evaluates both inputs of a join. A one-shot query runs again with gates after an error, but a view had a gate only under a
`CASE` and for a partial function, because a gate stored its whole input. (2) I had expected a missing fold. But the literal template makes
`1 = 0` a comparison of parameters, and the bound of the index range was evaluated before it. `$1 <> 0 AND id = 10 / $1` failed likewise, and in a join
such a condition reached only the first input.

**Fix.** (1) The binder gates each subquery of a view or a subscription that can fail. `optimizer/gates.rs` then lets the rows that raise no error
bypass the gate, so it stores only the failing ones. (2) A fetch ignores the error of a key or a bound if a condition without columns is not true.
Every input of an inner join gets such conditions if a predicate can fail.

| Rejected | Reason |
|---|---|
| Hold the errors of the right input in the join operator | A partition sees only its own left rows, so the errors would depend on the partitioning. |
| Add gates in the optimizer, which would also repair stored views | Stored stages would have other errors than new ones, and a stream can change between the two. |
| Narrow the gates of one-shot plans too | A union drops the restriction that turns a scan into lookups. |

**My first version broke other guards.** A comparison of random nested subqueries showed that the barrier of a gate, directly below each fallible operator, separated a
partial function from the filter or the join that guards it. The binding of the outer query did the same. Gates now sit at the leaves, and partial functions pass a gated join.

**What remains.** Of 10,080 reads of random views, half of them in runs with failing rows, 241 failed where PostgreSQL and the one-shot query did not. Now 34 do. A dataflow
evaluates a condition or a key on every row of a join's input, also one without a partner, and on every row of an `EXISTS` that is no correlated semi join. There PostgreSQL's answer depends on its plan or its
row order: the query of the expected failure returns its row, and fails after an `ANALYZE`. Evaluating such conditions only above joins would make views store
unfiltered inputs, and cannot work for a key. A stored view keeps its plan until it is created again.

**A further attempt failed.** I built a pass that leaves a copy of each partial condition below the joins, which accepts the failing rows, and evaluates the condition
itself above them, or as the residual of a left, semi or anti join. It passed the expected failure, but of 20,160 reads of other random views, those that failed alone only fell from
110 to 108. Most of the examples that I read have a partial function in a key, which must be computed before its row can have a partner, or in an `EXISTS` without correlation.
For that gain, every join would store the columns that such a condition reads, such as whole documents. Stored stages and the evaluation after an own write would
need the same rule too: without it, 43 reads failed only before the commit. I discarded the pass.

PostgreSQL 15 has no single answer for any of the three forms. With the same rows, a condition on an unjoined row succeeded and then failed after `ANALYZE`, a key
succeeded and then failed with `enable_nestloop = off`, and an `EXISTS` succeeded and then failed after an `UPDATE` that changed no value.

**Cost.** A gated expression is evaluated three times, and its filter no longer runs on the worker of the input. A partitioned view has further exchanges for a
gate. Below a table function, a JSON object aggregate or a join condition that can fail, the gate stores all rows. A `WITH` query with a partial function that
only subqueries read is maintained once for each of them, and so is such a subquery for each of the joins of `NOT IN`.

**Tests.** `views_raise_no_error_in_subqueries_that_no_row_needs` and `a_subquery_has_the_same_errors_before_and_after_a_commit` in `relational`.

**Closed as documented behaviour.** PostgreSQL 15 gives the same error under another plan, so this is no wrong answer. docs/reference/sql.md describes it under "Results that depend
on the plan", and `relational::plan_dependent_results` tests that behaviour.

**Expected failure.** `tests/known_issues/view_fails_on_unjoined_row.py`. The view fails where its query succeeds.
