# C360: a leader that resumes its term publishes nothing

**Found by** `an_impaired_coordinator_hands_over_and_a_frontend_takes_a_detour` at f173f614, before its first fault, on a saturated machine.

**Symptom.** A proposal failed with `this replica is not the leader`, and 200 ms later the same coordinator led the same term again. It then waited for its witnesses
until the test's DDL timed out.

**Cause,** by reading. The first cut of a resumed term is required, like that of a new one. A witness stores a cut if it changes something, or if a lineage arrives. It adopted a
lineage only for a later epoch, so in the same epoch it stored its previous cut again. The wait lasted until another cut changed something.

**Fix.** A lineage of the same epoch raises the last cut.

**Test.** `a_lineage_of_the_same_epoch_raises_the_last_cut`. No test forces a leader to resume its term.
