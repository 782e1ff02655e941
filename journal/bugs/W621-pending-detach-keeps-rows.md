# W621: an interrupted DETACH CONCURRENTLY leaves its rows

**Found by** a test of sources.

**How it showed.** The source kept the partition's rows, and every snapshot failed until `FINALIZE`.

**Cause.** The description ignored `inhdetachpending`, while `pg_partition_tree` and queries omit such a partition.

**Fix.** The description omits it too.

**Cost.** None.

**Test.** `a_partition_whose_detach_is_pending_has_left_its_root` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails on 86331099.
