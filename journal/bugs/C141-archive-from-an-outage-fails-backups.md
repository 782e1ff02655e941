# C141: an archive that begins while one worker is down fails every backup

**Found by** the reviewer of the second fix of D28, which caused it (`backup_fails_with_one_worker_down.py`).

**How it showed.** With one of three workers dead, a table got its retention by `ALTER`. Backups then failed after 25 s.

**Cause.** A gap needed witnesses that had compared their files with all copies, which is impossible for an archive that begins during an outage.

**Fix.** A copy that has existed since its archive began, and has lost no file, counts as compared. The times before an `ALTER` also need no proof any more (C95).

**Test.** `backups::a_gap_in_an_archive_that_began_during_an_outage_needs_no_third_worker` (history).
