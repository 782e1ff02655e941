# W616: the rows of a short-lived partition remain

**Found by** a test of sources.

**How it showed.** A partition was created, filled and dropped during an outage. Its rows stayed for good.

**Cause.** The list of partitions was equal before and after.

**Fix.** The `Relation` message of a partition follows that of its root. A partition that the root's description lacks causes a snapshot. So does one
that belongs to another followed table, which was attached for a moment and missed the change.

**Cost.** None.

**Test.** `a_partition_that_existed_only_between_two_checks_leaves_no_rows` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails on
86331099.
