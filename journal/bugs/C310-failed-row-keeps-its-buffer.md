# C310: a row above the size limit leaves 512 MiB in its operator

**Found by** `keys_and_rows_that_repeat_a_large_value_are_limited`, which got 53200 instead of 54000 in an unreleased build that ran queries on the views' operator.

**Cause.** `MfpEvaluator::evaluate_datums` packs a row until it exceeds the limit, and kept that buffer. In a view it counted as state until the view was rebuilt, also after the row was deleted.

**Fix.** The evaluator frees the buffer with the error. The buffer of a large row that succeeds is still kept.

**Test.** `a_row_above_the_size_limit_leaves_no_buffer`.
It was not run without the fix.
