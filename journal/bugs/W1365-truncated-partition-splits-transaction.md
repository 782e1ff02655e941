# W1365: a source commits half of a transaction that truncates one partition and writes another

**Found by** a test of sources on real processes. 86331099 has it too.

**How it shows.** With `publish_via_partition_root`, one transaction truncates a partition of 10 rows and inserts 10 into another. The table has 20 rows here until the next check, and at that time in its history.

**Cause,** by reading. The upstream sends no `Truncate` message for such a partition, and repeats the `Relation` message only for that partition. So `unchecked_ids` (source/src/postgres/stream.rs)
stays empty, and the batch is queued without a check.

**Status.** Open, and no fix was tried. One could treat each transaction that changes a partitioned table like one with a `Relation` message, which costs a check of the catalog per batch of such tables.
`tests/known_issues/truncated_partition_splits_transaction.py` is the expected failure.
