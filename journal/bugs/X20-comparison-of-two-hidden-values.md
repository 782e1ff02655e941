# X20: a comparison of two hidden values shows in the duration

**How it showed.** A hidden row had a text of 4 MB. `CASE WHEN amount = 700 THEN ... END` with 200 terms such as `coalesce(memo, '1') < memo` took 19 to 30 ms for the right
amount and 3.5 to 6.5 ms for a wrong one, on a busy machine. `greatest`, `nullif` and `NOT IN` did the same.

**Cause.** [X9](X9-timeout-reveals-hidden-rows.md) let comparisons pass a barrier because they end with their shorter operand. Both operands can be the hidden value.

**Fix.** At most one operand may read the row. A comparison does not state its type, so one of two integer columns stays above the barrier too.

**Test.** `only_calls_on_fixed_width_values_and_comparisons_pass_a_barrier`, which now covers a join, a subquery and an aggregate.
