# W913: a source misses deletes while a partition briefly has another replica identity

**Found by** a test of sources on real processes.

**How it showed.** With `publish_via_partition_root`, a partition got `REPLICA IDENTITY USING INDEX` of another column for a delete and a key update. The source kept the old rows.

**Cause.** Only the root's `Relation` message was checked, but the old row has the partition's identity. The description had no version of that.

**Fix.** The table gets a snapshot if the kinds of identity in the two messages differ, if the `pg_index` row of a partition's identity index has changed, or if an old key has a NULL.
Comparing the identity columns of the messages was rejected, because a column list may select other columns of a partition with another column order.

Since C1034, they are compared if both messages have the same columns, and the `pg_index` row counts only with a column list.

**Cost.** `REINDEX CONCURRENTLY` of a partition's `USING INDEX` index causes a snapshot.

**Test.** `writes_arrive_while_a_partition_briefly_has_another_replica_identity` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails on f5b7a5d5.
