# C649: dbt's `table` materialization fails whenever a feed writes its source

**Found by** a test of drivers and tools.

**How it showed.** With 20 inserts per second, every run gave 40001.

**Cause.** dbt runs `CREATE TABLE AS` in a block and never retries, and the commit validates its reads. An autocommit one was retried, but without the reservation that writes get.

**Fix.** As the first statement of a block, it runs once to learn its reads, reserves them, and runs again at a later timestamp. The client sees only the second result.
The retries of an autocommit one reserve as those of an `UPDATE` do.

**Rejected.** Not validating the reads of a transaction that writes only new tables. A reader could see a later write of the source and not yet the table that lacks it, which no serial
order explains. Running the block again at its commit, because the client has seen the row count.

**Cost.** Such a statement runs twice, and writes to what it has read wait until the block ends, for at most 1 s plus twice its execution time.

**Remainder.** Under a feed it still gives 40001 if it takes over 3.5 s, or follows another read of its transaction, as in a model with a contract.

A later statement cannot run again in the same way: all reads of a transaction share one timestamp, and its earlier results and DDL depend on that one. No fix of this was built.

**Test.** `a_table_is_created_from_one_that_a_feed_writes` (live_changes).
The end-to-end test fails on 86331099. The script and its control pass.
