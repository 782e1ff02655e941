# K27: a log leader that is mostly paused is never replaced

**Found by** a review of weakened tests (T6).

**How it showed.** At a tick of 50 ms, a leader that was paused for 225 of every 250 ms kept its log.

**Cause.** A sample counted as slow only beyond the stall timeout, which is ten ticks. I had suspected the election timeout, but the
coordinator's rule for slow leaders exists for pauses below it.

**Fix.** The margin is 90 ms plus one interval, because only the age of a report depends on the tick. At the default tick nothing changes.

**Cost.** At long intervals, leaders move for smaller differences. The probation still bounds how often.

**Tests.** `a_mostly_paused_replica_is_avoided_at_a_long_tick`. The simulator again combines slow leaders with all its ticks.
