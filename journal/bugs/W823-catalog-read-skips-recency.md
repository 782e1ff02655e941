# W823: `real_time_recency` has no effect after a first read of the catalog

**Found by** a test of the fix of [W612](W612-transaction-with-ddl-skips-recency.md), which tried 26 first statements. No release has it.

**Cause.** The fix of D610 made a read of the catalog take the transaction's snapshot, and such a read did not wait. The record that should have turned that into an error
still had the sources of the previous transaction.

**Fix.** Such a read waits, and the record ends at each statement that can take a new snapshot.

**Cost.** With the setting, a block that begins with a read of the catalog waits for all running sources.

**Test.** `recency_covers_a_transaction_that_begins_with_any_statement`.
