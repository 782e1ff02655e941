# C656: with asyncpg's messages, a resume across a new column gives 72000

**Open. Found by** the tests of subscriptions.

**Cause.** The driver describes the statement before it sends the token, so it knows the current columns. The resume runs in the catalog of its position, with the columns of
that time. It uses the current catalog only if no definition of the statement has changed since.

**Considered.** Running it in the current catalog once every version in between has been shown to keep its rows. For a table, the current plan can rely on a constraint that
the earlier rows lack. For a view, a stream of whole rows does not pad the shorter rows of the former definition, and padded rows would no longer be consolidated.

**Partial fix.** A statement that only selects columns of one table relies on no constraint, so it runs in the current catalog if its described columns do not fit the earlier one.
The test is `a_described_resume_of_a_table_passes_an_added_column_that_becomes_not_null` (view_consistency).

**What the view needs,** by reading. In the current catalog, `ReadAccess` would not check the privileges on the former definitions that the resume passes, and `validate_plan` stops at the first
new column. In the earlier catalog, the plan would need NULL padding and a switch with two snapshots, which fails above `--max-result-bytes`. Both can turn this refusal into a leak or a wrong
difference, so neither was built.

**Test.** `tests/known_issues/described_resume_fails_after_new_column.py` is expected to fail.
