# K19: a repartitioning, a drain and a restore do not finish on a nearly full disk

**Open. Found by** a review of weakened tests; a tester's script confirmed it.

**How it shows.** The first two wait without end. The restore fails, and statements give 55000 until it is run again with more space.

**Cause,** by reading. Each waits for an archive, and no archive is written below the reserve of free space.

**Tried.** No code yet. Finishing without the archive would lose retained history, so the wait should stay, and name its reason.

**Test.** An expected failure in `tests/known_issues`: `k19_nearly_full_disk.py`.
