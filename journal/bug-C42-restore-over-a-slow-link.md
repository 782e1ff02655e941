# C42: a restore always fails over a link of 10 Mbit/s

**Open. Found by** the tester of operators' procedures.

**How it shows.** Each run fails after 30 or 90 s, and the next starts from the first row. 20 Mbit/s passed.

**Cause,** by reading. The restore keeps 32 commits of 1 MiB in flight, and their lifetime of 10 s includes the time in the queue.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `restore_fails_on_slow_link.py`.
