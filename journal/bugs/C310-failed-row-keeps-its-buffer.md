# C310: a row above the size limit leaves 512 MiB in its operator

**How it showed.** Once one-shot aggregates ran on the views' operator, `keys_and_rows_that_repeat_a_large_value_are_limited` got 53200 instead of 54000.

**Cause.** `MfpEvaluator::evaluate_datums` packs a row until it exceeds the limit, and kept that buffer. A view had the same fault: the buffer counted as its state
until the view was rebuilt, also after the row was deleted.

**Fix.** The evaluator frees the buffer with the error. The buffer of a large row that succeeds is still kept.
