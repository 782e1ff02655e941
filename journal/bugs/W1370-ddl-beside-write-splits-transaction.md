# W1370: a source commits the writes of a transaction to an unpartitioned table without the effects of its DDL

**Found by** reading the fix of W1365, and shown on real processes.

**How it showed.** One upstream transaction inserts a row and then adds a row filter, renames an enum label, or truncates a partition of another table. The new row existed here beside the old rows until the next check, and at that time in the history.

**Cause.** Only a `Relation` message or a change of a partitioned table made a batch wait for a check of the catalog. Such DDL causes no message before the write.

**Fix.** Each transaction that changes a followed table requires the check. That would make an only synchronous standby block each commit with `LOCK TABLE` after aborted DDL, so the `xmax` of an aborted transaction
no longer counts in `list_altering_transactions`. W1371 stays open.

**Cost.** Debug builds on a loaded machine, with 10 s of single-row transactions from pgbench. CPU is that of the source's ordinary upstream session, in cores.

| Tables | Writes | Median lag before, after | Catch-up before, after | CPU before, after |
|---|---|---|---|---|
| 1 | 500/s | 30 ms, 74 ms | 7 ms, 38 ms | 0.01, 0.67 |
| 300 | 500/s | 38 ms, 225 ms | 32 ms, 136 ms | 0.01, 0.49 |
| 1 | About 17,000/s | 76 ms, 189 ms | 233 ms, 69 ms | 0.01, 0.26 |
| 300 | About 16,000/s | 281 ms, 299 ms | 36 ms, 119 ms | 0.01, 0.18 |

On cores that the tests of sources saturated, the median lag with 300 tables was 1 to 2 s. With one table at 11,000/s, the catch-up then took 6 s, and 8 s before the fix.
A second such run of the new build reached its timeout of 55 s without a result.

By reading, an only synchronous standby now also blocks each commit that locks a table with a row filter exclusively and writes it, because the check needs a lock to print that filter.

**Wrong guess.** A write that is followed by a rewrite of its table had one timestamp before the fix too, on PostgreSQL 15 with and without a key. The reason was not examined.

**Tests.** In `crates/tidemark/tests/sources/partial_transactions.rs`, `a_write_and_a_later_row_filter_have_one_timestamp`, `a_write_and_a_renamed_enum_label_have_one_timestamp` and
`a_write_and_a_removed_partition_of_another_table_have_one_timestamp` fail without the fix. `the_only_synchronous_standby_confirms_writes_after_maintenance_and_aborted_ddl` did not end without it.
`a_write_and_later_ddl_on_its_table_have_one_timestamp` passes with both.
