# W614: the empty table before the first snapshot is visible

**Found by** the tests of sources.

**How it showed.** `AS OF` a time after `CREATE SOURCE` counted 0 rows. A view that was replaced onto the new table retracted all its rows, and inserted them 3 s later.

**Cause.** The time of the first snapshot only raised the session floor.

**Fix.** `AS OF` an earlier time gives 72000 for the table and for every view of it, also after a restore. A replacement waits for the snapshot. A subscriber that a swap
leads to such a table ends with 72000.

**Cost.** A replacement takes as long as the snapshot. Backups of 86331099 have the times, but a deployment that 86331099 restored has lost them.

**Test.** `nothing_reads_a_table_before_its_first_snapshot` in `crates/tidemark/tests/sources/read_waits.rs`. `a_restored_table_is_not_readable_before_its_first_snapshot` covers the restore. The swap has no test.
