# W612: `real_time_recency` has no effect in a transaction that begins with DDL

**Found by** the tests of sources.

**Cause.** DDL, `LOCK TABLE` and `COPY FROM` took the transaction's snapshot without a wait, and later statements accepted any snapshot.

**Fix.** With the setting, every statement that can take the snapshot waits first. The session records for which sources it has waited, and a later statement fails for any
other one. So a path that still skips the wait gives an error instead of old rows.

Putting the wait where the snapshot is taken was the first plan. That place does not know whether the statement is its transaction's last, so `DROP SOURCE` would have waited
for its unreachable upstream. A string of two such statements then still failed, which an existing test showed, so DDL now skips a source that it cannot reach and does not read.

**Cost.** With the setting, a block that begins with DDL waits for all running sources. Turning it on after a transaction's first query gives 25001 at the next read of a source.

**Tests.** `recency_covers_a_transaction_that_begins_with_any_statement` and `a_later_statement_does_not_read_a_source_that_was_not_awaited` in `crates/tidemark/tests/sources/read_waits.rs`.
