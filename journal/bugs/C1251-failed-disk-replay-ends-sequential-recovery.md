# C1251: a log that fitted the memory alone stayed down without disk space

**Found by** a test of the fix of D619, of which it is a regression.

**How it showed.** Logs that fit only one after the other did not start on a nearly full disk, or with a small `--history-quota-bytes`.

**Cause.** The only exclusive turn of a log replayed on disk, and failed for space.

**Fix.** That turn replays in memory, and the replay on disk follows its failure.

**Cost.** A log that needs the disk fails once more first.

**Test.** `logs_that_fit_one_after_the_other_need_no_disk_for_their_replay`. The script that found it passes too.
