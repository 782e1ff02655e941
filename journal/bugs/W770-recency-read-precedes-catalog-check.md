# W770: a recent read misses silent DDL beside another writer

**Found by** a later test of sources.

**How it showed.** After a `TRUNCATE` of a partition or a rewrite, 7 to 9 of about 60 reads with `real_time_recency` were stale.

**Cause.** A reader waited for the position of its message, but only the later commit of that message caused the check of the catalog.

**Fix.** The reader waits for a message outside the transaction, which the stream delivers before any later position.

**Cost.** Two empty messages per marker instead of one.

**Test.** `a_recent_read_sees_silent_ddl_beside_another_writer` in `crates/tidemark/tests/sources/reverted_changes.rs`.
It depends on a race, and passed in 5 of 5 runs on 86331099 on a loaded machine, so it is no proof of the fix.
