# W640: a wider type does not validate checks

**Found by** a test of schema changes, on real processes.

**How it showed.** After `real` became `double precision`, a stored row violated a `CHECK`, and could not be updated.

**Cause.** The statement only bound the checks again.

**Fix.** It validates each check that reads the column. A validation now evaluates the stored constraint, and not a printed query.

**Cost and limits.** One scan of the table for each such check.

**Tests.** The end of `the_literals_of_a_widened_column_keep_their_values` in `crates/tidemark/tests/live_changes/definitions.rs`. On the binary of 86331099
that test fails earlier, for W639. The reproduction and its control pass on the fixed build.
