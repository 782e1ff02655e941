# W613: a later statement reads a stopped source despite `real_time_recency`

**Found by** the tests of sources.

**Cause.** The first statement skips the stopped sources that it does not read, and later statements did not check.

**Fix.** The record of [W612](W612-transaction-with-ddl-skips-recency.md): a stopped source gives 55000, and one that was resumed or created since gives 40001.

**Cost.** None.

**Test.** `a_later_statement_does_not_read_a_source_that_was_not_awaited` in `crates/tidemark/tests/sources/read_waits.rs`.
