# W14: errors of rows that a transaction does not see, and missed errors of views

**Found by** the independent testers of views, clients and answers (`filter_fails_on_own_deleted_row.py`,
`own_write_hidden_row_error.py`, `own_write_read_misses_view_error.py`).

**How it showed.** (1) A query failed on a row that its transaction had deleted or corrected. (2) A view that was read after an own
write succeeded, and failed after the commit.

**Cause.** (1) The worker evaluated the filter on committed rows, before the own writes replaced them. (2) A written view is evaluated
by the one-shot executor, which skips an input that a join does not need.

**Fix.** (1) The worker's copy of a fallible predicate accepts the rows for which it fails. The frontend evaluates it again on the rows
that remain. (2) After the evaluation, `check_input_views` looks for the errors of every view below that the statement has not read.

**Still open.** Inside one definition the dataflow evaluates rows that the one-shot executor skips: a division in an `EXISTS` whose first
row matches fails only after the commit. This is K9 from the other side, and there the dataflow is the one that differs from PostgreSQL.
Running the dataflow over the affected rows would match it, but needs all rows of each input that the comparison does not reach, so a
keyed read after a write would scan whole tables or give 53200. I did not build that.

**Cost.** After an own write, a read of a stacked view probes the input views that it has not read, in one more round trip.

**Test.** `only_the_rows_that_a_transaction_sees_raise_errors` (view_consistency). The open part is an expected failure in `tests/known_issues`.
