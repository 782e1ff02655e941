# C654: a position is resumable for only 10 s across a swap or a plain view's new input

**Found by** tests of schema changes and of the promises.

**How it showed.** A resume 15 s after its position gave 72000, because the statement's new input was compacted.

**Cause.** Only a subscriber that reached the DDL took a hold on the new input.

**Fix.** While any collection is subscribed, a rename or the replacement of a plain view counts as a subscription to the collections behind that name. The leader derives this from the times in
the catalog, so a new leader repeats it, and stores it with the other subscriptions.

**Test.** `history/changed_inputs.rs`, `a_position_outlives_the_default_history_of_the_inputs_that_ddl_adds`. The end-to-end test fails on 86331099.

**Cost.** Those collections keep 60 s of history for 60 s, also if no subscriber has that statement.

**Remainder.** A subscription to a plain view that reads no collection has no hold, so in a deployment without other subscribers it is not covered.

**Effect on the checker.** Simulator seed 36 at 425da470 failed with `sinces do not pass` for `counter`, which the checker takes for a table without subscribers. Its plain views
over that table now made it a subscribed one. By reading, an outage of a subscribed table holds its history for 130 s, and the check waits 120 s. Those views now read a table
of their own. The check and its timeout are unchanged. In seed 10 they still read `counter`, and [the hold must end](../decisions/restored-checks.md#checks-that-were-weakened-after-a32ec70).
