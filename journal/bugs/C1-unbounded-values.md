# C1: a short statement builds a value without a bound

**Found by** the independent testers of SQL, guards and losses (`nested_record_text.py`, `nested_row_kills_ingest_workers.py`,
`deep_record_overflows_stack.py`, `validation_filter_kills_leaders.py`).

**How it showed.** The text of 40 nested `ROW`s has 2^40 bytes. As a filter it exhausted every replica of a log, and as a view it did so
again after each restart. A hundred values of 60 MB in one expression did the same. A record of 85,000 levels overflowed a frontend's stack.

**Cause.** Only some functions checked the size of their result. Text output, array and record constructors, the total of one row's
values and the depth of a value had no limit.

**Fix.** `crates/repr/src/limits.rs` has the limits, and each is checked while the value is built.

- Text and binary output of an array, a record or a row stop at 64 MiB plus eight times the encoded size, so that every stored row stays
  readable. The frontend removes the partial message and sends 54000.
- Arrays, JSON containers and the zeros of JSON exponents stop at 64 MiB, and records at 1,000 levels.
- An arena counts the bytes of the current row, and no call starts above 256 MiB. Its capacity would depend on earlier rows, and then
  a retraction would not cancel the error of its insertion. Joins and windows, which keep the values of many rows, restart the count.
- A projection that repeats a value stops at 512 MiB. `generate_series` keeps only its current `numeric`.

All of these are errors of a row, so a stored view with such an expression loads and reports 54000.

**Barrier views (the rest of X1).** `ARRAY`, `ROW` and the casts of arrays, records and `bytea` to text now count as fallible. That
alone would have made each `IN` list of parameters fallible, so `ANY` and `ALL` now compare with the elements of such a list without
building it. `lower`, `upper` and `jsonb ->>` stay total for planning, but nine of them can reach the limit of a row, so a barrier
keeps them above its joins (`is_leakproof`). Each predicate has its own count, so that a reader's predicate cannot make the view's fail.

**Rejected.** Checking the arena after a call: `OR` discards errors, so a hundred operands would each still allocate. A limit per
expression instead of per row: a select list has 1,600 of them.

**What I missed at first.** `substr(body, n)` copies nothing, so the arena does not see 1,600 of them, but a key does. Keys, the arguments
and results of aggregates, `RETURNING` and the results of windows now have the limit of a row, and a sort key has each column once.
The parts of a split text were listed before the array was built, at 40 bytes each; they are now streamed.

**A second bug behind it.** After an upgrade with the view of this bug, deleting the row did not clear the error: reads hung. The
retraction takes longer than the longest stall timeout, so the compute worker left each replica before it had finished, 30 times in
25 s. The release does the same for any slow filter, such as `upper(repeat(body, 9000000))`. A worker now sends heartbeats during a pass
that calls functions (`a_view_advances_past_a_row_that_takes_longer_than_the_stall_timeout`).

**Not covered.** The limits are per evaluation; their sum over concurrent statements has none here. Parsing `jsonb` or an array, and
casting an array, still list the elements first, which takes up to about 25 times the size of the value.

**Cost.** One comparison per call and per projected column, and one more pass over each element of an array's text. Not measured.
Above a barrier view with a join, `lower(name) = $1` is evaluated after the join.

**Tests.** `the_text_of_a_nested_record_is_limited_wherever_it_is_built`, `keys_and_rows_that_repeat_a_large_value_are_limited`
and `values_are_limited_in_depth_and_in_their_total_per_row`
(resource_limits), `a_limit_on_values_reveals_no_hidden_row` (access), and the last two of `crates/expr/tests/total_functions.rs`.
