# W99: a slow clock that is corrected during an outage moves the timeline ahead

**Found by** the tester of the second fix of D36. It is a regression: the first fix had it for a former leader, and the second extended it to followers.

**How it shows.** A follower's clock was 120 s slow. All coordinators stopped, the clock was corrected, and that node was elected. `mz_now()` was then 64 s ahead
of every clock, also after another restart, and a temporal view dropped a row 57 s early. Every result still agrees with its `mz_now()`.

**Cause.** The leader adds its stored lead to the corrected clock, and so measures an outage of 2 minutes. It counts 65 s of that.

**Why the fix of D36 stayed at first.** That node's disk and clock equal those after a real outage of 2 minutes, in which every deadline has passed. If the timeline then advanced less,
a write could commit after its client had seen it missing and retried. A cap of 11 s for a follower's lead would shorten the error, but reopen that for writes above 5 MB.

**Not tried.** The leader could take the median of the outages that all coordinators measure. That would cover one corrected clock of three, but not two running nodes that disagree.

**Fix.** The leads are deleted, since [deadlines no longer need them](../decisions/unknown-outcomes.md). A new leader continues at its wall clock or at the last cut.

**Test.** `a_slow_clock_that_is_corrected_during_an_outage_leaves_the_timeline_at_the_true_time`.
