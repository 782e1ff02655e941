# C98: a view at half its memory limit cannot be rebuilt

**Open. Found by** a tester of the fixes of C82 and K31.

**How it shows.** A `DISTINCT ON` view of 50 MB under a limit of 100 MB gives 53200 at every rebuild after a restart.

**Cause,** by reading. The snapshot of a top-k peaks at about twice its state, and `load_snapshot` gives it only the free bytes.

**Tried.** Nothing yet.

**Test.** An expected failure in `tests/known_issues`: `running_view_fails_after_restart.py`.
