# C616: A restarted frontend waits for a lagging view whose table is unchanged

**Found by** a test of dashboards. One frontend answered at once, and the one that had restarted timed out.

**Cause.** A frontend knew the last change of a table only from the cuts that its process had received.

**Fix.** Each coordinator keeps the same tracker in memory. After its start and after every missed cut, a frontend fetches the leader's and merges it. The cuts that the coordinators
store for the logs would not do, because every checkpoint discards them.

**Test.** `a_new_frontend_knows_which_tables_of_a_lagging_view_are_unchanged` and `only_a_tracker_that_has_seen_the_missed_cuts_fills_a_gap`.

**Cost.** One new control request, whose answer has one entry per written table.

**After a restart of the leader.** The tracker was not stored, so the read still waited if the leader too had started from a later snapshot. It is now a part of the replicated state, with one entry per
written table in each snapshot. The test is `the_last_changes_of_tables_survive_a_snapshot`.
