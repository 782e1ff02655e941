# C93: workers with failed disks are ready and get new logs

**Found by** the reviewer of the fix of K22, which caused it (`failed_workers_get_new_logs.py`).

**How it showed.** After their replicas had moved, two workers with failed `logs` directories were ready. A new partitioned table got logs with both
as members, and every write gave 40003.

**Cause.** The worker and the coordinator forgot the failure together with the replica. The worker then had the least load, and an uninitialized log
replaces no member.

**Fix.** A worker already tries to delete the directory of every unassigned log. While that fails, it is not ready, lists the error in `tidemark logs`,
retries every second and reports `RemovalFailure`. New logs and replacements prefer workers without that report and without a failed replica.

**Rejected.** Remembering the failure in the coordinator: a failover or a restart of the worker would forget it, and a repair would not clear it.

**Cost.** One more report in protocol version 3.

**Full disks** can delete files, and so looked healthy while they had no replica. Each worker now reports its free space, and less than 8 MiB counts as a disk error
(`a_worker_with_a_full_disk_gets_no_new_log`). A log that is placed before the worker's first report can still get it.

**Test.** `unreadable_files::spare_workers_with_failed_disks_are_unready_and_get_no_new_logs` (fencing).
