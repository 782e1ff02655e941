# W1: `ORDER BY ... LIMIT` returns other rows once an index exists

**Found by** the independent tester of views (`top_k_constant_sort_column.py`).

**How it showed.** `WHERE status = 'late' ORDER BY status, due, id DESC LIMIT 5` with an index on `due` gave wrong rows, and a
`DELETE` by such a subquery deleted them.

**Cause.** The choice of an index skips the sort columns that an equality fixes, but the top-k that was sent to the worker kept them.
The worker assumes that an ordered range is sorted by the first column of the top-k. It stopped at the first row with a greater `status`.

**Fix.** `remove_fixed_columns` takes those columns out of the pushed order. All rows that pass the filter are equal in them, so the
order is the same, and its first column is now the range's. Every user of the scan and each branch of a split `OR` get their plan there.

**Cost.** None.

**Test.** `a_sort_column_that_an_equality_fixes_changes_no_result` (query) compares 60 queries with a plan without indexes.
