# W14: errors of rows that a transaction does not see, and missed errors of views

**Found by** the independent testers of views, clients and answers (`filter_fails_on_own_deleted_row.py`,
`own_write_hidden_row_error.py`, `own_write_read_misses_view_error.py`).

**How it showed.** (1) A query failed on a row that its transaction had deleted or corrected. (2) A view that was read after an own
write succeeded, and failed after the commit.

**Cause.** (1) The worker evaluated the filter on committed rows, before the own writes replaced them. (2) A written view is evaluated
by the one-shot executor, which skips an input that a join does not need.

**Fix.** (1) The worker's copy of a fallible predicate accepts the rows for which it fails. The frontend evaluates it again on the rows
that remain. (2) After the evaluation, `check_input_views` looks for the errors of every view below that the statement has not read.

**Inside one definition** a division in an `EXISTS` whose first row matches still failed only after the commit. The executor stopped at the first match, and
the dataflow evaluated every pair. Running the dataflow after an own write would have scanned whole tables. Instead both now have one rule that needs no
row order, the rule of `OR`: a pair's error counts only while its outer row has no match. The test then showed a second case: the executor's nested loop
skipped the keys after a match of `IN (SELECT 60 / pieces ...)`. For a definition it now evaluates all of them. K9 covers the subquery without an outer row.

**A written row that no join looks up** was not evaluated either. `check_written_rows` now applies the dataflow's own filters and maps of each table to the written rows.

It now also evaluates the join keys, group keys and arguments of aggregates and table functions that follow those filters, and no longer stops above 16,384 written rows.

**What remains.** If a join skips an input, the read misses that input's errors which depend on several rows, as in `HAVING` or behind a limit or a gate, and those
on the rows of another view. Finding them takes the dataflow's state, which the frontend could only rebuild by a scan of all inputs for each statement. Of 10,080 reads of random views,
69 failed only after the commit before the keys and arguments were evaluated, and 60 afterwards. None failed only before it.
They are the needless errors of K9.

**Cost.** After an own write, a read of a stacked view probes the input views that it has not read, in one more round trip, and a read of a fallible join evaluates the written rows.
Once a pair of a semi or anti
join has failed, a row that gains or loses its match evaluates its pairs again.

**Tests.** `only_the_rows_that_a_transaction_sees_raise_errors` (view_consistency), `a_subquery_has_the_same_errors_before_and_after_a_commit` and
`a_written_row_without_a_partner_fails_a_view_before_the_commit_too` (relational), and
`keys_and_aggregates_of_an_unjoined_row_have_the_same_errors_before_and_after_a_commit` (relational).

**Closed as documented behaviour.** PostgreSQL 15 gives the same error under another plan, so this is no wrong answer. docs/reference/sql.md describes it under "Results that depend
on the plan", and `relational::plan_dependent_results` tests that behaviour.
