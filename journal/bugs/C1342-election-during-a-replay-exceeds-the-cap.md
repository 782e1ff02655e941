# C1342: an election during a replay that does not fit exceeds the cap of a small worker

**Found by** a test of the fix of [C1191](C1191-replayed-truncation-exceeds-the-cap.md). It is open.

**How it shows.** Three workers with a limit of 128 MiB replay 200 MB of entries of 15 MB each, without a checkpoint. They exceed their cap of 160 MiB.

**Cause.** A replay of entries, and every load but the first, waits 2 steps above the limit before it stops. The entries that it reads, and those that a new leader sends, need several copies each. The remaining 2 steps are only 16 MiB.

**Why it is open.** A lower threshold for every replay would keep a full worker from starting. The size of the rows that a log leads to is unknown before its replay.

**Expected failure.** `tests/known_issues/election_during_replay_exceeds_memory_limit.py`.
