# C1191: a start under a far lower limit exceeded the cap

**Found by** a check of [D619](D619-deleted-rows-block-restart.md).

**How it showed.** 86331099 had left three workers that an upstream `TRUNCATE` of 300 MB killed at every start, under a limit of 512 MiB. This build opened those directories under a limit
of 128 MiB, and served all tables after 21 s. The workers' peaks were 164 to 182 MiB, where the cap is 160. That was one run, in which nothing enforced the cap.

**Cause.** The `TRUNCATE` had no part in it. The first load of the checkpoint waited 2 steps above the limit, which leaves 16 MiB to the cap, while the log elected a leader.
A new leader sends retained entries again, here of 5 MB each. Their copies took up to 46 MiB on the leader or a follower.

**Fix.** The first load of a checkpoint that exceeds the memory stops 56 MiB below the cap,
and the replay on disk follows as before. That changes nothing above a limit of 448 MiB.

**Cost.** On such a small worker, nearly full rows in a checkpoint with much history can need the replay on disk, and so 15 s more.

**Wrong guesses.** The segments that logs read while they open were not the cause, but are [C1341](C1341-opening-many-logs-exceeds-the-cap.md). A first version compared only the file with the threshold, and omitted the idle worker. One whose checkpoint had 150 MB still reached 190 MiB.
By reading, a leader reads up to eight requests ahead for each follower. A test with 160 MB of retained entries showed no excess from that, so it is unchanged.

**Test.** `a_checkpoint_that_exceeds_the_limit_leaves_memory_for_an_election` (`resource_limits/recovery_memory.rs`).

**What remains** is [C1342](C1342-election-during-a-replay-exceeds-the-cap.md), also for the directory above. With the cap enforced, one worker was killed at 161 MiB in 2 of 3 starts at 4c3e2a5d, and
the tables were served after its restart. Builds that also bounded the leader's read-ahead peaked at 149 to 158 MiB in 4 of 4 starts, so that bound is the next thing to try.
