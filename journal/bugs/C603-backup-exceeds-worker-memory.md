# C603: a backup takes an ingest worker to 1.9 times its limit

**Found by** a test of recovery, with a table of 563 MiB and a limit of 1 GiB. The worker stopped its log, and the backup did not finish.

**Cause.** A backup pages a large partition by an ordered range with a `LIMIT`. The index of the key was suspended, so each page copied the whole partition.

**Fix.** That of [C602](C602-scan-copies-kill-all-replicas.md).

**Test.** `a_backup_of_a_table_that_fills_half_of_its_worker_stays_within_the_limit` in `crates/tidemark/tests/resource_limits/scan_copies.rs`.

**Cost.** Without the index, each page scans the partition at least once.
