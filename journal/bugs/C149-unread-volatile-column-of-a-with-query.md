# C149: an unread volatile column of a correlated WITH query gives 0A000

**Found by** the reviewer of the fix of C136 (`unread_volatile_column_refuses_with.py`). It was a regression of the fix of W87.

**How it showed.** Two references to a correlated `WITH w AS (SELECT * FROM tokens ...)` gave 0A000 if the view `tokens` had a volatile
column, although neither read it.

**Cause.** Each reference binds the query again, so a second one must not repeat a volatile call. The check counted all columns of the
query as read, because the binder does not yet know which of them a reference reads.

**Fix.** A later reference is refused during binding only if the rows or their order depend on a volatile call, or if the query's own text has one.
Otherwise its volatile columns are replaced with the error, which column pruning removes unless they are read.

**Cost.** A statement that reads such a column gets 0A000 when it runs, not when it is bound. Binding copies the query once for each column.

**Second fix.** A tester of the fix found the error with `UNION ALL` too, because `list_read_columns` counted all inputs of a union as read.
An input column now counts only if its output does. The other set operations read all columns in their own operators.

**Still open** (`tests/known_issues/unread_volatile_column_refuses_with.py`). The column still counts as read in these cases:

- The query has a limit, a window or `DISTINCT ON`, so all its columns break ties. `keep_tie_breakers` assumes the same of any shared plan
  that it reads: an uncorrelated `WITH` query, or an uncorrelated input of `NOT IN`, `INTERSECT` or grouping sets.
- It is a column of a recursion, or the argument of an unread aggregate. No fix was tried: the analysis must never call a column unread
  that the optimizer keeps as a tie-breaker, or the needless error becomes a wrong answer.

**Test.** `outer_conditions_guard_the_keys_of_a_volatile_view`, `a_second_reference_fails_if_it_depends_on_a_volatile_call` and
`union_all_reads_a_volatile_column_only_if_its_consumer_does` (relational).
