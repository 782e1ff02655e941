# W1364: a source that is the synchronous standby commits half of a transaction with `ATTACH PARTITION`

**Found by** a test of the fix of W1130, of which it is a remainder, on real processes. 86331099 has it too.

**How it shows.** One transaction attaches a partition of 10 rows, and deletes the 10 others. The table has no rows here for about 1.3 s, and at that time in its history.

**Cause.** `list_altering_transactions` (source/src/postgres/visibility.rs) finds only `ACCESS EXCLUSIVE` locks on followed tables. `ATTACH` has a weaker one on the root, so the check reads the old catalog.
By reading, `ALTER PUBLICATION` beside a write has the same gap.

**Fix.** The check also waits for a transaction with the locks of an `ATTACH PARTITION` at any level of a followed table, with an exclusive lock on the publication, or whose identifier is the `xmax`
of the publication. An `xmax` without a lock can be a released subtransaction, so it counts for all older transactions.

**Rejected.** Waiting for any `SHARE UPDATE EXCLUSIVE` on a root, which `ANALYZE` has too. Waiting whenever the publication has an `xmax`: a writer beside a separate `ALTER PUBLICATION` would then
deadlock with it if the source is the only standby.

**Cost.** Such commits wait for another standby, as those of W1130 do. That includes one that adds an unrelated table to the publication and writes a followed one. Since W1365, these rules apply to
each write to a partitioned table, and not only to the first.

**Tests.** `a_synchronous_standby_gives_an_attached_partition_and_a_write_one_timestamp` and `a_synchronous_standby_gives_an_altered_publication_and_a_write_one_timestamp` in
`crates/tidemark/tests/sources/partial_transactions.rs` fail without the fix. `the_only_synchronous_standby_confirms_writes_to_partitions_beside_harmless_locks` checks the commits that must not wait.
