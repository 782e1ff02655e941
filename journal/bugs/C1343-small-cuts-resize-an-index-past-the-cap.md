# C1343: a replay of small cuts resizes a primary index past the cap

**Found by** a test of the fix of [C1190](C1190-index-resize-exceeds-the-cap.md). A returning worker with a limit of 128 MiB took 165 MiB for 4.5 million narrow rows from small transactions.

**Cause.** That fix required room for a resize only after a cut had applied one slice.

**Fix.** A replica that does not serve yet also requires it for the first slice of a cut.

**Cost.** A replay reads the size of the index once more for each table of a cut.

**Test.** `a_replay_of_small_commits_starts_no_resize_that_exceeds_the_cap` (`resource_limits/recovery_memory.rs`).
