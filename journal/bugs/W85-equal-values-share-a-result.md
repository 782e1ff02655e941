# W85: a row gets the result of another row whose value compares as equal

**Found by** the third tester of the clients (`equal_values_share_subquery_result.py`).

**How it showed.** For the periods `'1 month'` and `'30 days'`, `start_on + period IN (SELECT ...)` had one result in a select list, under
`OR` and in a view. `UPDATE` stored it, and `DELETE` removed a wrong row. Two set-returning functions in one select list and a recursive
term with a join did the same, also for `numeric` and JSON.

**Cause.** The domain of a decorrelated join is a `Distinct`. It tells `1.1` from `1.10` only if the binder has recorded the column's text
as its representation. That happened only for columns named inside a nested query. But the left operand of `IN`, the arguments of zipped
functions and the working row are bound in the outer query, and the results of windows, subqueries and groupings have no name.

**Fix.** `read_column` records the representation at any depth. Names, windows, scalar and array subqueries, table functions, volatile
operands, and written and dependent group keys all pass through it.

**Cost.** Such joins convert each of these values to text. A stored materialized view of format 2 keeps its plan, and so the bug, until it
is created again.

**Test.** `equal_values_that_differ_get_their_own_results` (relational).
