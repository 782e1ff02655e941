# D36: an outage expires no deadline while the timeline is ahead of the wall clock

**Partly open. Found by** the tester of the operator's tools.

**How it showed.** A leader's clock had once been 2 minutes ahead. Later, a write that had given 40003 committed after an outage of 20 s and
after a read without its row, so the documented retry stored it twice.

**Cause.** A new leader continued at the last cut. Only a wall clock ahead of that cut made the outage count.

**Fix** (`coordinator/src/timeline_estimate.rs`). A leader whose process has seen cuts being made continues by its monotonic clock. For a
restarted one, the replicated state has the last leader's lead over its wall clock, which gives the wall time since the last cut. It adds at most
65 s of that, which exceeds every deadline, and 11 s if its clock is over 1 s before that of the last cut.

**Rejected.** Using the wall clock at every election: with skew between the coordinators, each round of leaders would add the skew again.

**What remains.** A restarted leader whose clock has lost about the length of the outage cannot measure it, and the deadline is late by that
loss. With a clock further behind, the same holds for the longer deadline of a write above 5 MB. The disks and the clock then equal those of an
immediate restart. A rule without clocks must therefore treat every restart of the coordinators alike: either serve nothing for the longest deadline,
or add it to the timeline, which then drifts ahead and expires temporal rows early.

**Cost.** If clocks change while the new leader's process is down, the timeline can get up to 65 s further ahead. A lead no longer shrinks
by the first 65 s of an outage, and not at all while a coordinator survives it and is elected. One stored field, absent without a lead.

**Tests.** `an_outage_takes_time_on_a_timeline_that_is_ahead_of_the_wall_clock` and the module's own. The rest is an expected failure in
`tests/known_issues`: `clock_hides_outage.py D36`.

**A regression.** A tester of the fix found that restarts still added the skew: the lead was measured against the last leader's clock and added to the next one's.
With one clock 30 s slow, four restarts put `mz_now()` 120 s ahead of every clock. The state now keeps each leader's lead, and a restarted leader uses the lesser of its
own and the last one. Only a coordinator that has never led uses another's, so constant skew is added at most once for each (`restarts_with_constant_skew_do_not_accumulate_a_lead`).
The price is one more open case: a restarted leader misses an outage if the lead arose after it last led.

The next tester showed another: a leader whose clock is constantly 30 s behind the last one's misses 30 s of the outage, as it did before any fix. Using only its own lead
would close that. I kept the lesser one: after an operator has corrected a slow clock, its stored lead would otherwise move the timeline ahead for good. Closing both needs each
coordinator to store its present lead on its own disk, also as a follower. That is not tried.
