# C136: an unread volatile column makes a correlated subquery quadratic

**Found by** the reviewer of the fix of W87 (`unread_volatile_column_is_quadratic.py`). It was a regression of that fix.

**How it showed.** Subqueries of a view with an unread `gen_random_uuid()` took over 5 s instead of 0.2 s, or gave 53200. Two references to
a correlated `WITH` query over it gave 0A000.

**Cause.** The view counted as volatile before its columns were pruned, so it was evaluated for each outer row.

**Fix.** `unread_calls.rs` finds the columns that the statement reads, and prunes a copy of the view's plan to them. If no volatile call
remains, the view is treated like any other.

**Cost.** One more copy of each volatile view's plan during binding. A `UNION` above the view counts as reading all its columns.

**Test.** `a_subquery_repeats_a_view_only_if_it_reads_a_volatile_call` (statements).
