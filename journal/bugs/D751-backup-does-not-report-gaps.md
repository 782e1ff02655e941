# D751: a backup succeeds despite a gap in an archive, and calls itself intact

**Found by** reading the journal of N2 and D25.

**How it showed.** After all copies of a view's archive were lost, `backup` exited with 0 and printed nothing. An operator would then delete the earlier backups, which were the last copy of those times.

**Cause.** Times that the workers prove gone were skipped, and only a view that lags counted as missing. N2 chose that so that a gap would not stop all backups.

**Fix.** The manifest lists each gap, and `restore` warns of it. The command still writes the whole backup, because no retry can fill a gap, but it fails unless it has `--allow-missing-history`.

**What is no gap.** Error intervals, the times of a restore, and those before the retention began or that a shorter retention had let expire. The catalog's history
tells the last. Before that history it is unknown, so such gaps are not reported. A first version also reported the times before a restored archive's start, which two
existing tests caught: a restored table has no `retention_start`.

**Cost.** After a real loss, scheduled backups exit with an error until the flag is passed or the gap expires.

**Not changed.** Replacing every disk of a log without awaiting `/readyz` still destroys the archive (D25).

**Test.** `a_backup_reports_the_times_that_its_deployment_has_lost` (history), which fails on 86331099, and `times_that_expired_under_a_shorter_retention_are_not_lost`.
The first version of that test erased a worker's history. It failed in some runs, because the restarted worker replayed its log and the view computed the times again. It now restores a backup without its changes.
