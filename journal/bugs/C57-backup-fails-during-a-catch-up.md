# C57: a backup fails while one ingest worker catches up

**Found by** the second tester of the operator's tools: `backup_fails_while_worker_catches_up.py`.

**How it showed.** During the catch-up of a replaced disk, every backup failed after 25 s if a table had got its retention by `ALTER`.

**Cause.** The archive starts after the first retained time, so the copier asks every worker for the times before it. One whose replica is not
registered refuses, and any refusal by a worker that is up was fatal.

**Fix.** The proof of [D28](D28-backup-omits-history-of-down-workers.md) needs only half of the replicas. The worker that catches up is no witness,
but it lists its files, and a time that only they have is copied. A worker that is up and unreachable counts like one that is down.

**Rejected.** Counting the refusing worker as down. Together with the dead worker that it replaces, it would be a majority.

**Cost.** None.

**Test.** `backups::a_backup_needs_no_answer_from_a_replica_that_catches_up` (history).
