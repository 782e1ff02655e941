# D27: a subscriber of a join cannot resume after a long outage of one log

**Found by** a tester of the fix of D21 (`query_resume_after_log_outage.py`).

**How it showed.** A log of one table was down for longer than `--resume-history`. A resume after less than 1 s away gave 72000 for the other table.

**Cause.** The subscriber's position stopped with its slowest input, but the holds of the others moved on. The leader does not know which collections share a subscriber.

**Fix.** If the subscription holds of one subscriber's inputs differ, its frontend reports the earliest for the others. The leader keeps that until the resume
history after the last report, and stores it with the outages.

**What failed.** The first version kept these holds under the frontend's lease, so they ended with the connection. Making them subscription holds would let two
inputs keep each other's hold for good.

**Cost.** Those inputs keep their changes during the outage, within the history budget and quota.

**Test.** `the_other_inputs_of_a_subscription_keep_the_history_of_one_that_is_down` (timeline).

**A second case** was found by a tester of this fix (`joined_input_hold_lapses.py`). If the other input had an equal or earlier outage of its own, or inherited one in an
election, the frontend reported nothing for it. When that outage expired, the leader published a later hold before the frontend could react. Now the leader holds the since
of an expired outage for another 10 s, if any other outage remains. The test is `an_expired_outage_is_held_until_a_frontend_can_report_a_joined_input` (timeline).

**A third case,** from reading: a subscriber that was away for those 10 s lost the hold, although it is promised the resume history. The leader now holds the since
for the resume history and 10 s. That costs a collection one more resume history of changes while outages overlap. The same test now has its report arrive 69 s after
the expiry. It was not run on real processes.
