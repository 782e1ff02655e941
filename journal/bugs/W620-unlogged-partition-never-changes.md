# W620: an unlogged partition is in the snapshot and never changes

**Found by** a test of sources.

**How it showed.** A row that moved out of an unlogged partition was in the table twice.

**Cause.** The snapshot read the whole tree, but PostgreSQL sends no changes of such a partition.

**Fix.** A table with an unlogged or foreign part is refused, or stops its source with the remedy.

**Cost.** Such tables cannot be followed; no right answer is known for them.

**Test.** `an_unlogged_partition_is_refused_or_stops_the_source` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails on 86331099.
