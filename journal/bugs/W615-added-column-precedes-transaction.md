# W615: an added column appears before its transaction

**Found by** a test of sources.

**How it showed.** A source that was behind showed the default of a new column in all rows, although the same upstream transaction had overwritten it.

**Cause.** The check read the upstream's current catalog, and its result committed with a batch of an earlier position.

**Fix.** After a check that changes a definition, nothing is queued before a position that was read after the check. Adopting the column only at that
position would have released a reader with `real_time_recency` before its column.

**Cost.** A source that is behind applies the rest of its backlog at one timestamp, as it does with a snapshot. The position takes one transaction
identifier upstream, and up to its `wal_writer_delay` to be flushed.

**Test.** `an_added_column_does_not_precede_its_transaction` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails on 86331099.
