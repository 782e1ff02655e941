# W912: DDL that is reverted during a source's snapshot leaves wrong rows

**Found by** a test of sources on real processes.

**How it showed.** While a snapshot read a large table, the upstream attached a partition with rows to another table and detached it, or swapped two schemas and swapped
them back. The source kept the rows of the other table, with the status `running`.

**Cause.** The upstream resolves names and partitions in its current catalog, also under an imported snapshot. The reader's lock blocks neither statement, and after the
reversal the description is unchanged.

**Fix.** Each query of a partitioned table selects only the partitions of the description, by `tableoid`. The `RowDescription` of each query must name the described table and
attribute numbers, or the snapshot starts again. A cast to `regclass` in the query was rejected, because it is a second lookup of the name.

**Cost.** None that was noticed.

**Test.** `a_snapshot_has_no_rows_of_a_table_that_briefly_took_the_name_or_became_a_partition` in `crates/tidemark/tests/sources/snapshots.rs`. It fails on f5b7a5d5. Its first
version passed there: it awaited a lock that the snapshot held, which then timed out and started again.
