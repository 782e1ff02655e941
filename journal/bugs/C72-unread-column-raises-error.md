# C72: a column that the query does not read raises an error

**Found by** the tester of the latest SQL fixes (`unread_column_raises_error.py`).

**How it showed.** Below a window or a limit, an unread overflow gave 22003 and an unread undefined setting 42704. An unread `mz_now()` gave
0A000 in a materialized view.

**Cause.** The first fix of W36 computed unread columns to break ties.

**Fix.** That fix is replaced; see W36.

**Test.** `an_unread_column_raises_no_error_as_a_tie_breaker` (relational).
