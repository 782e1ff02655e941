# C1341: a worker with many long logs exceeds its cap at every start

**Found by** reading the start of a worker for [C1191](C1191-replayed-truncation-exceeds-the-cap.md).

**How it showed.** A worker with 8 logs and 4 MB of rows took 298 MiB at its start, under a limit of 128 MiB.

**Cause.** A log reads each segment of 32 MiB whole while it opens, and a worker opened all its logs at the same time.

**Fix.** It opens one log at a time for each 256 MiB of its limit.

**Cost.** A small worker with many logs starts more slowly.

**Test.** `many_long_logs_are_opened_within_the_limit` (`resource_limits/recovery_memory.rs`).
