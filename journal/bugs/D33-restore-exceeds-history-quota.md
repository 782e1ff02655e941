# D33: a restore archives its own load, and the quota deletes the restored history

**Found by** the tester of the operator's tools. An archive of 31 MB under a quota of 66 MB was restored with the same flags. The command succeeded, and
2 to 35 s later every restored time gave 72000.

**Cause.** Tables were created with their retention, so the load became changes and snapshots of times that are never readable. The quota removes the
oldest snapshot first, which was the restored one.

**Fix.** Tables get their retention after their rows. That passes the tester's case, but an archive still needs one new snapshot after the gap, and a source
that follows the documented plan has no room for it. So the quota does not count it while files from before the gap remain.
I first exempted only the snapshot, and the test failed: the archive starts at the table's since, so the last seconds of the load are still changes. They are exempt too.

I considered a check of the quota in the command instead. It cannot know the size of a view's snapshot, since views hydrate later or, without workers, never.

**Cost.** The files can exceed the quota by one copy of the rows per archive and restore, or about 2.5 if the load took less than the default history, until the restored history expires. The reserve of free space still applies.
One more catalog change per restore. A target with a smaller quota than its source's archives still truncates them, with the usual alert.

**Test.** `restored_history_fits_the_quota_of_its_source`.

**A tester of the fix** found that a restore that fails before its history counted its load, and reported a truncation. The load is now exempt from the start
(`the_files_of_a_load_are_exempt_until_the_restored_history_is_gone`). The tester also showed that a source whose table is too large to archive still gets a snapshot
of it into a backup. Its restore under the same quota fails, names the flag, and can be resumed. That is the stated limit of one file, and stays.
