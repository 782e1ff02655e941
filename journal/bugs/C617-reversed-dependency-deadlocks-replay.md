# C617: the replays of two views that have reversed their dependency wait for each other

**Found by** a test of the promises under restarts.

**How it showed.** After a worker's restart, a resume waited until its hold expired.

**Cause.** Each replay needed a snapshot of the other view, which needs that view's later changes. A reader of a later time preempted an attempt only if it was over 1 s ahead.

**Fix.** An attempt that waits for an input, at its start or later, yields to every later reader. The dependencies of one time have no cycle, so the latest requested time can always be computed.

**Test.** `history/changed_inputs.rs`, `views_that_have_reversed_their_dependency_replay_each_other`. The end-to-end test fails on 86331099.

**Cost.** None: such an attempt was idle.
