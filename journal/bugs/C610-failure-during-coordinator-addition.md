# C610: one coordinator's failure while a fourth is added stops everything

**Found by** a test of the membership.

**How it showed.** One of three coordinators died just after `adding a coordinator`. No session could start until it returned, although four of five ran.

**Cause.** The count rose before the new member voted. The oracle then needed three of four registers, of which only voters count. The promotion needed a publication, and the removal three remaining voters.

**Fix.** The added coordinator first becomes a voter, and is then counted. Until then the oracle needs two of the first three.

- A failure while it is a learner drops the learner, and the group continues as three.
- Once a joint membership has it, no voter is removed before it is counted. The joint membership completes without another agreement, which a dead voter would block.
- A choice of voters applies only to the membership from which it was derived. A stale removal could otherwise follow the promotion.

The [model](../decisions/coordinator-membership.md#model) checked that order before it was built. It also found [D810](D810-removed-coordinator-campaigns.md).

**Rejected.** Dropping a promoted voter again instead of counting it: that races with the count, and leaves four members with two voters.

**Cost.** An addition takes one more review of 100 ms. The added coordinator can be elected before it is counted, when other nodes do not know its address yet. They reach it on a detour then.

**Tests.** `three_coordinators_tolerate_a_failure_while_a_fourth_is_added` and `no_voter_is_removed_before_the_added_one_is_counted`.
The script and its control pass on the fixed build. The Rust tests were not run without the fix.

Nine further runs killed the leader, a follower or the added coordinator within 50 ms of a change of the membership. Each kept serving, and ended with five voters.
