# C781: updates of rows with and without TOAST values kill the frontend

**Found by** a later test of sources.

**How it showed.** 800,000 such changes in one transaction killed a frontend of 128 MiB at every start.

**Cause.** Each change of the kept columns starts a run, and each spilled run kept a header in memory.

**Fix.** Up to 4,096 small runs are spilled as one group with their headers.

**Cost.** None.

**Test.** `rows_that_alternate_in_their_kept_columns_are_spilled_with_few_headers` in `crates/source/src/changes.rs` counts the headers.
`a_spilled_transaction_over_rows_with_and_without_toast_values_is_applied` in `crates/tidemark/tests/sources/rows.rs`. It checks the rows, and also
passes without the fix.
