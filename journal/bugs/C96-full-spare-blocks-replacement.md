# C96: a spare worker with a full disk blocks a replacement

**Found by** the reviewer of the fix of C29 (`full_spare_blocks_replacement.py`).

**How it showed.** A member died. Its replacement had a full disk and stayed a learner without a visible error, while a healthy spare was idle.
Writes stopped when a second member died.

**Cause.** `has_failed` did not cover the log writer's retries, and the status shows their error only once Raft has started.

**Fix.** A replica that is no voter and whose write fails reports `has_failed`, so it moves after `--log-replacement-timeout`. `tidemark logs` and
`/readyz` read the error from the writer. A running voter with a full disk stays, as before.

**Cost.** A member that restarts on a full disk and cannot rejoin moves too. If all spares are full, the replica alternates between them.

**Test.** `disks::a_joining_replica_on_a_full_disk_is_replaced` (resource_limits).
