# C118: LIMIT, a join and FILTER do not guard a correlated subquery

**Found by** the third tester of the clients (`select_list_subquery_is_unguarded.py`).

**How it showed.** `SELECT (SELECT weight FROM loads WHERE id = reference::int) FROM events ORDER BY id LIMIT 1` gave 22P02 for the second
row.

**Cause.** The optimizer postpones maps, but a subquery is a left join, which was computed for all rows. The arguments of an aggregate had
no guard.

**Fix.** The binder, which still knows that such a join has at most one match, moves it above each limit, join and filter that does not read
its result (`postponement.rs`). `FILTER` guards the arguments as `CASE` does.

**Cost.** Only correlated subqueries that can reject a value move. Above a join that multiplies rows, one is joined with more rows. A
subquery stays where it is if it is volatile, inside a plain view or a `WITH` query, or on the nullable side of an outer join.

**Test.** `filters_joins_and_limits_guard_the_subqueries_of_a_select_list` (relational).
