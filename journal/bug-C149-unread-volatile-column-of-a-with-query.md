# C149: an unread volatile column of a correlated WITH query gives 0A000

**Found by** the reviewer of the fix of C136 (`unread_volatile_column_refuses_with.py`). It was a regression of the fix of W87.

**How it showed.** Two references to a correlated `WITH w AS (SELECT * FROM tokens ...)` gave 0A000 if the view `tokens` had a volatile
column, although neither read it.

**Cause.** Each reference binds the query again, so a second one must not repeat a volatile call. The check counted all columns of the
query as read, because the binder does not yet know which of them a reference reads.

**Fix.** A later reference is refused during binding only if the rows or their order depend on a volatile call, or if the query's own text has one.
Otherwise its volatile columns are replaced with the error, which column pruning removes unless they are read.

**Cost.** A statement that reads such a column gets 0A000 when it runs, not when it is bound. Binding copies the query once for each column.
With a limit or a window in the query, all its columns break ties, and so still count as read.

**Test.** `outer_conditions_guard_the_keys_of_a_volatile_view` and `a_second_reference_fails_if_it_depends_on_a_volatile_call` (relational).
