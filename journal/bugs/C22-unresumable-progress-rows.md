# C22: some progress rows are no resume point, and some subscriptions send none

**Found by** the independent testers of streams (`unresumable_progress_row.py`) and views (`constant_temporal_view_progress.py`).

**How it showed.** A frontend with a late feed sent progress rows from which a resume gave 72000. A temporal view without a table sent no progress.

**Causes.** The published timestamp also advances through oracle rounds, but the lineage only through the feed, so the sequencer did not know that a
time lay inside an election. And a buffered change, even one of the year 2090, suppressed the idle progress rows before it.

**Fix.** A subscription with `PROGRESS` delivers only through the last cut of the frontend's lineage. Idle progress rows continue up to the next buffered change.

**Cost.** Such a subscription pauses while its frontend has no feed, also if reads on that frontend still succeed.

**Wrong guess.** The first test restarted all coordinators, and passed without the fix.

**Tests.** `a_frontend_that_lacks_the_feed_of_a_new_leader_sends_no_position_inside_the_election` (history),
`markers_continue_before_a_buffered_change_in_the_future` (frontend).
