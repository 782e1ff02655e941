# X2: a writing transaction shows the rows that a temporal view hides

**Found by** the independent tester of guards (`temporal_view_leaks_hidden_rows.py`).

**How it showed.** `SELECT * FROM v WHERE secret::bigint < mz_now()` and then any write gave an error that quoted another tenant's value.

**Cause.** To find its deadline, a writing transaction evaluates the bound of each comparison with `mz_now()` on that comparison's input.
The view's definition was inlined without a barrier. The query also ran in a later statement, whose privileges decided the redaction.

**Fix.** Adding the barrier was not enough. A barrier over one scan merges all predicates into one filter, and the bound query leaves out the
other comparisons with the clock, which are what hides an embargoed row. A bound that cannot fail also passed any barrier, and leaked through the
deadline: the commit gave 40001 exactly when a guess about the hidden row held. `optimize_with_barriers` therefore keeps each barrier in the
plan, with the reader's clock comparisons above it. A data exception of a bound query no longer quotes a value, for any role.

**Cost.** That error is less specific.

**Test.** `a_clock_comparison_of_a_writing_reader_sees_no_hidden_row` (access), for the error and for the deadline.
