# C27: no internal retry if `Close` or `Flush` precedes `Sync`

**Found by** the tester of answers (`execute_without_sync_is_not_retried`).

**How it showed.** With the messages of pg8000 or sqlx, most concurrent autocommit updates of one row failed with 40001.

**Cause.** A write commits, and can be retried, at its `Execute` only if its transaction ends there. The test looked at the next message alone.

**Fix.** `Socket::peek_sync` skips `Close` and `Flush`, which cannot fail. It waits for further input until it has seen a `Flush`, after which the
client may be waiting for the response. DDL uses the same test.

Two sequences still commit at `Sync`, without a retry. After a `Flush` whose `Sync` has not arrived, the client has been sent the statement's result, and may add
statements to the transaction. A `Describe` after `Execute` can fail, which must undo the write.

**Cost.** None for a `Sync` that follows directly.

**Tests.** `an_autocommit_write_is_retried_if_close_and_flush_precede_its_sync` in `crates/tidemark/tests/protocol.rs`, and
`finds_sync_after_close_and_flush_and_never_waits_after_flush` in `crates/frontend/src/protocol/socket.rs`.
