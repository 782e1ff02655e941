# C95: a backup from the last ingest worker fails

**Found by** the reviewer of the fix of D28, which caused it. **Open.**

**How it showed.** A table got its retention by `ALTER`, and all three workers had archived it. After two died, the backup failed after 25 s.

**Cause.** The archive starts after `get_required_since`, and `find_earlier_span` needs a majority to prove the earlier times gone.

**Rejected, by reading.** Skipping the times before the survivor's first one brings D28 back. Trusting its `has_complete_history` does too: a worker can
compare while all copies are empty, be paused while the others archive, and still count as complete after they have died.

**Idea.** Store in the catalog the compaction frontier at the `ALTER`, and start `get_required_since` there. A restored archive needs its first time likewise.

**How to avoid it.** Start the dead workers under their names, with empty directories if their disks are lost. The backup then succeeds.

**Test.** `tests/known_issues/backup_fails_on_last_worker.py`, an expected failure.
