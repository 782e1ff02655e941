# W12: `last_commit_timestamp` shows an unpublished time

**Found by** the tester of the logs (`commit_timestamp_before_publication`).

**How it showed.** A write timed out with 40003 between its cut and that cut's publication. `SHOW last_commit_timestamp` gave the cut's time, and
a later strict read of another session was below it.

**Cause.** `commit_request` recorded the commit before it waited for the publication.

**Fix.** It records the commit after the wait. It still raises the session's floor before, so the session's own next read waits for the write.
DDL without rows was not affected, because the leader answers it only after the publication.

**Cost.** None.

**Test.** `an_interrupted_commit_shows_no_unpublished_timestamp` in `crates/tidemark/tests/protocol.rs`.
