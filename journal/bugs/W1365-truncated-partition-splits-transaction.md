# W1365: a source commits half of a transaction that truncates one partition and writes another

**Found by** a test of sources on real processes. 86331099 has it too.

**How it shows.** With `publish_via_partition_root`, one transaction truncates a partition of 10 rows and inserts 10 into another. The table has 20 rows here until the next check, and at that time in its history.

**Cause,** by reading. The upstream sends no `Truncate` message for such a partition, and repeats the `Relation` message only for that partition. So `unchecked_ids` (source/src/postgres/stream.rs)
stays empty, and the batch is queued without a check.

**Fix.** Each transaction that writes or truncates a partitioned table is treated like one with a `Relation` message: its batch waits for a check of the catalog that has seen it.
That covers any DDL on its partitions, in an earlier transaction or in that one, also after the write.

**Cost.** One check per batch with such a change. A check covers all transactions that were visible at its start, so a backlog needs one, and batches grow with the load. Under steady writes
the checks run back to back in one upstream session. With one published table, a debug build and a loaded machine, the median lag of 60 single inserts rose from 11 to 28 ms.
The source caught up within 50 ms after 100,000 single-row transactions, as before.

**Limit.** A write to an unpartitioned table causes a check only after DDL on that table, so neither DDL that follows it in its transaction nor DDL on a type or another table does. That is W1370.

**Tests.** `a_removed_partition_and_a_write_to_another_have_one_timestamp`, `a_write_and_a_later_attached_partition_have_one_timestamp` and `a_partitioned_table_advances_under_steady_writes` in `crates/tidemark/tests/sources/partial_transactions.rs`.
The first two fail without the fix.
