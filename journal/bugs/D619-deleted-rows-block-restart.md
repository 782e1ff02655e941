# D619: a restart never loads a log whose rows were deleted

**Found by** a test of overload. It loaded 280 MB into log 0, deleted them, loaded 280 MB into other logs and restarted. Log 0, with one row, failed with 53200 every 15 s.

**Cause.** A recovery needs the memory of the checkpoint and of every later state. Deletions take a few bytes of the log, so they made no checkpoint due, while other logs got their memory at once.

**Fix.** A checkpoint is due when a log has lost half of its peak, or when the peaks of a worker's logs together no longer fit (`replica/row_peaks.rs`). For a directory that is
already in that state, or a crash before that checkpoint, each log that fails at the start recovers alone once, while the other replicas stop (`sequential_recovery.rs`).
Dropped tables are no longer loaded at all. A replica that still does not fit names the limit that it needs.

**Test.** `a_log_whose_rows_were_deleted_starts_beside_the_logs_that_took_their_memory` in `crates/tidemark/tests/resource_limits/recovery_memory.rs`, and the unit tests of both files.

**Cost.** More checkpoints after large deletions. A worker whose limit is really too low loads its other logs twice after its start.

**What remains.** The limit must fit the largest state of one log since its checkpoint, with its staged chunks. The limit under which that state was written always does. A
lower one can fit the current rows and not that state. The replica then stops and names a limit, under which it takes the smaller checkpoint.

**Expected failure.** `tests/known_issues/lowered_limit_stops_replica.py`. It lowers the limit after a deletion that makes no checkpoint due.
