# K25: an open transaction gets 72000 when an unreplicated view is rebuilt

**Open. Found by** the fault tests (journal/snapshot-retries.md).

**How it shows.** The transaction's second read of the view fails, within the default history.

**Cause,** by reading. The new replica starts from a later snapshot, and nothing replays the older time for a transaction.

**Tried.** No code yet for a lost worker. C10 is the same error after a planned move.

**Test.** An expected failure in `tests/known_issues`: `rebuild_ends_transaction.py`.
