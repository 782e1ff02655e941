# C42: a restore always fails over a link of 10 Mbit/s

**Found by** the tester of operators' procedures.

**How it showed.** Each run failed after 30 or 90 s, and the next started from the first row. 20 Mbit/s passed.

**Cause.** The restore kept 32 commits of 1 MiB in flight, and their lifetime of 10 s includes the time in the queue.

**Fix.** One window covers the commits of all partitions. It starts at one, grows with each commit that takes under 2 s, and shrinks with each slower one.
A fixed smaller number would have moved the limit and slowed fast links.

**Cost.** Five round trips until the window is 32. One commit must still arrive within its lifetime, which needs about 1 Mbit/s. The upload of
retained history over a slow link is untested.

**Test.** `commits_fill_a_link_without_exceeding_their_lifetime` in `backup/commit_window.rs`, on a simulated link. The tester's script, 45 MB over
10 Mbit/s, passes in 41 s.

**Expected failure.** `tests/known_issues/restore_fails_on_slow_link.py`. At 0.4 Mbit/s, a restore of 1.5 MB had neither finished nor failed after 100 s.

**Not built.** Commits that start at 64 KiB and double while they are fast. A cluster whose commits take over 2 s for other reasons would then restore 16 times slower, and the catalog and the history
would still travel in messages of 1 MiB.
