# D619: a restart never loads a log whose rows were deleted

**Found by** a test of overload. It loaded 280 MB into log 0, deleted them, loaded 280 MB into other logs and restarted. Log 0, with one row, failed with 53200 every 15 s.

**Cause.** A recovery needs the memory of the checkpoint and of every later state. Deletions take a few bytes of the log, so they made no checkpoint due, while other logs got their memory at once.

**Fix.** A checkpoint is due when a log has lost half of its peak, or when the peaks of a worker's logs together no longer fit (`replica/row_peaks.rs`). For a directory that is
already in that state, or a crash before that checkpoint, each log that fails at the start recovers alone once, while the other replicas stop (`sequential_recovery.rs`).
Dropped tables are no longer loaded at all. A replica that still does not fit names the limit that it needs.

**Test.** `a_log_whose_rows_were_deleted_starts_beside_the_logs_that_took_their_memory` in `crates/tidemark/tests/resource_limits/recovery_memory.rs`, and the unit tests of both files.

**Cost.** More checkpoints after large deletions. A worker whose limit is really too low loads its other logs twice after its start.

## A state since the checkpoint that exceeds the limit

After the limit was lowered, it could fit the current rows of a log and not an earlier state. The replica stopped and named a higher limit.

**Fix.** After a replay has failed for memory, the next one keeps all rows in a hash table in a temporary file (`row_file.rs`), and writes all changes to history files. At the latest cut it
loads the remaining rows, as from a checkpoint whose history is on disk, and takes a checkpoint (`replica/disk_replay.rs`). The changes are resolved by the code that resolves those of sources.

**Rejected.** Skipping the rows that a later entry deletes loses their history, and a key update or a partial upsert reads them. Evicting some rows of a store would add a second kind of
absence to its write path. Replaying one hash range at a time fails for key updates across ranges.

**Tests.** `the_rows_and_the_changes_equal_those_of_a_table_in_memory` (`disk_table.rs`), and `a_log_whose_earlier_rows_exceed_the_limit_starts_with_its_current_rows_and_its_history` in
`recovery_memory.rs`. The test of deleted rows has 1,000 rows again: with 750, both states fitted its limit at once.

**Cost.** Such a start fails once and waits 15 s first. It needs disk space for every row version since the checkpoint and for all changes, and several system calls for each change.
Staged transactions stay in memory, as they do on a running worker.
