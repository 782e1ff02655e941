# D36: an outage expires no deadline while the timeline is ahead of the wall clock

**Found by** the tester of the operator's tools.

**How it showed.** A leader's clock had once been 2 minutes ahead. Later, a write that had given 40003 committed after an outage of 20 s and
after a read without its row, so the documented retry stored it twice.

**Cause.** A new leader continued at the last cut. Only a wall clock ahead of that cut made the outage count.

**First fix** (`coordinator/src/timeline_estimate.rs`). A leader whose process has seen cuts being made continues by its monotonic clock. For a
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
That left two cases: a restarted leader missed an outage if the lead arose after it last led, and, as the next tester showed, one whose clock is constantly 30 s behind
the last leader's missed 30 s. Using only its own replicated lead would move the timeline ahead for good after an operator has corrected a slow clock.

**Second fix** (`coordinator/src/clock_lead_file.rs`), which closes both. Each coordinator stores its present lead on its own disk, also as a follower.

- It measures only after a cut that was made while its process ran, and from the least delayed cut. Replay stores nothing, and later lag changes nothing.
- A failed write removes the stale file, logs a warning and is retried after 5 s. An absent or corrupt file selects the earlier rule.
- The replicated leads stay, as that fallback and as a lower bound: they commit with their cut, and the file follows by up to 100 ms and an fsync.

It costs two fsyncs per change of a lead, and no change of the format or protocol. A follower's slow clock that is corrected while it is down can now also
add up to 65 s, once, if that node is elected before it sees a new cut.
Tests: `a_restarted_follower_with_a_slow_clock_measures_the_whole_outage`, `a_coordinator_runs_with_a_corrupt_and_unwritable_clock_lead_file`
and `stored_leads_measure_each_outage_exactly_under_constant_skew`.

**What else remains.** A lead that the new leader could not store: at the first start after an upgrade, with a disk that refused the write, after a step just
before the crash, or if its last process received every cut late. Its disk and clock then equal those of a node without that lead after a shorter outage, so no local rule
can do better. Asking the other coordinators for their estimates would narrow this, but not close it, since a majority can be in that state. That is not built.

**Third fix**, which replaces both. N1 showed that no measurement of the outage is enough. The client's check now waits on the timeline, so an outage need not take time on it:
see [unknown outcomes](../decisions/unknown-outcomes.md). The leads, their file and the tests above are deleted.
Test: `an_outage_that_takes_no_time_on_the_timeline_expires_no_deadline`.
