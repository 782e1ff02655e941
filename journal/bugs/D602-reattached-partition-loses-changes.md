# D602: writes to a partition between its DETACH and ATTACH never arrive

**Found by** a test of sources.

**How it showed.** After `DETACH`, three writes and `ATTACH` in one upstream transaction, the source had none of the writes, and stayed `running`.

**Cause.** The upstream sends nothing for a detached partition, and the description was equal before and after. The connector compared only the two
ends of an interval.

**Fix.** The description has the `xmin` of the `pg_inherits` rows below and above the table, so every attachment causes a snapshot. It also has a
`format`: each table that an earlier release has loaded gets one new snapshot, because it may be wrong without a trace.

**Cost.** That one snapshot after the upgrade, which briefly takes a second slot. Plain reads see the earlier rows until it commits.

**Test.** `writes_to_a_partition_between_its_detach_and_attach_arrive` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails on 86331099.
`a_table_that_an_earlier_release_has_loaded_needs_a_snapshot` is a unit test. A deployment of 86331099 with this divergence was upgraded by hand, and
then had the upstream's rows. `random_changes.rs` mixes such changes.

**Not built.** A deletion that finds no row proves a divergence, and could be reported to the source. That needs a path from the replicas back to the
frontend, and repairs a table only after its wrong rows were served. Each known cause is removed instead, except a remainder of W730.
