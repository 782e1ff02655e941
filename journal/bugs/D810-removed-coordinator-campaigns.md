# D810: a coordinator that is being removed can lead with a superseded process

**Found by** the model of an [addition](C610-failure-during-coordinator-addition.md), the first search with an election that leaves three voters after a removal. It was not shown on real processes.

**How it shows.** Of four voters, A leads and removes C. The joint membership is committed, and the final one is only in A's log. A second process of B rejoins on the reports of A and D.
C returns, and is elected by D and the first process of B, which it still accepts. They commit an entry, and A commits another at that index with the second process of B.
By reading, five coordinators have the same case. Three do not, because every quorum has both remaining voters.

**Cause.** A rejoin waits for the voters of the most advanced log, whose last membership may be uncommitted. The voter that it removes misses the announcement, and could still campaign.

**Fix.** A coordinator requests no vote while the last voter set in its log lacks it. Every other candidate has recorded the new process.

**Rejected.** Waiting for the previous membership too: a restart cannot tell whether the last one is committed, so it would wait for the dead coordinator again (K17).

**Cost.** If the leader fails during a removal, only the remaining voters can succeed it. The oracle counts only them by then anyway.

**Tests.** The model loses an entry without `RemainingCandidates`. `only_the_target_of_a_joint_membership_campaigns` checks the predicate. No test forces this order on processes.
