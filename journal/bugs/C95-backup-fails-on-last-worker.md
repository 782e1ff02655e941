# C95: a backup from the last ingest worker fails

**Found by** the reviewer of the fix of D28, which caused it. **Partly open.**

**How it showed.** A table got its retention by `ALTER`, and all three workers had archived it. After two died, the backup failed after 25 s.

**Cause.** The archive starts after `get_required_since`, and `find_earlier_span` needs a majority to prove the earlier times gone.

**Fix.** An item stores its `retention_start`: the time of that `ALTER`, or the first time of a restored archive. A backup needs no proof if an answering copy
starts by then, nor for the times of a restore.

**Cost.** One more stored field. Times before the `ALTER` are included only as far as the answering copies have them.

**Rejected, by reading.** Skipping the times before the survivor's first one brings D28 back. Trusting its `has_complete_history` does too: a worker can
compare while all copies are empty, be paused while the others archive, and still count as complete after they have died.

**Test.** `backups::the_last_worker_suffices_for_a_history_that_an_alter_or_a_restore_has_started` (history).

**Still open.** The majority is still needed for a real gap, an `ALTER` of an earlier release, and a retention that was extended after history had expired. The first
retained time of the last depends on outages, which the catalog does not know. Start the dead workers under their names, with empty directories if their disks are lost.
`tests/known_issues/backup_fails_on_last_worker.py` shows it.
