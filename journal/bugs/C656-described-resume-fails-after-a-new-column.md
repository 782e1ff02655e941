# C656: with asyncpg's messages, a resume across a new column gives 72000

**Open. Found by** the tests of subscriptions.

**Cause.** The driver describes the statement before it sends the token, so it knows the current columns. The resume runs in the catalog of its position, with the columns of
that time. It uses the current catalog only if no definition of the statement has changed since.

**Considered.** Running it in the current catalog once every version in between has been shown to keep its rows. For a table, the current plan can rely on a constraint that
the earlier rows lack. For a view, a stream of whole rows does not pad the shorter rows of the former definition, and padded rows would no longer be consolidated.
Neither was built.

**Test.** `tests/known_issues/described_resume_fails_after_new_column.py` is expected to fail.
