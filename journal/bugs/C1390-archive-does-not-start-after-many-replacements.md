# C1390: a view that gets `RETAIN HISTORY` between replacements does not start its archive

**Open. Found by** a recorded load, and by a test of the fix of D1420, on real processes. It is a regression: 30b8a670 has it, and 86331099 does not have the first form.

**How it shows.** There are two forms, which may have one cause. No row was lost or wrong.

1. A view with two partitions is replaced, gets `RETAIN HISTORY`, and is replaced again within 2.5 s. 30 s later it has no row in `tidemark.archives`, `backup` fails with "lags or has stopped", and a read of an expired
   time waits until its timeout: 8 of 8 views in three runs. A restart of all nodes ended it in two cases, and had not after 9 s in a third.
2. The worker of a retained dependent is down during 100 to 250 replacements. A failover, more replacements and a resize of the dependent follow, and then `RETAIN HISTORY`. The archive was missing for up to 130 s, the longest
   observation, in 9 of 9 runs on a busy machine. With 19 replacements, the backup succeeded.

**Cause.** Not determined, and no fix was tried. The unsplit generations never log that they have restored their history (`replay_pending_changes` in compute/src/history.rs). A restoring replica answers `Unavailable`
(`find_live_span`), so `copy_missing_times` may wait for it instead of starting at the first available time.

**Expected failure.** `tests/known_issues/late_retention_stalls_archive.py` has the first form.
