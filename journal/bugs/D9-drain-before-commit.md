# D9: a drain ends before the new membership is committed

**Found by** the testers of leads and of losses: `drain_ends_before_membership_commit.py`, `stale_voters_end_drain.py`.

**How it showed.** `tidemark drain` returned and the worker deleted its log while it was still a voter. One more failure then stopped the log's
writes for good.

**Cause.** The leader reported the latest membership in its log, not the committed one. The coordinator accepted any member's report
with the right voters, even one from a replica that had been deleted since.

**Fix.** Each replacement increments `membership_version` in the log's descriptor. A leader that has seen that version confirms its
leadership with a quorum, checks that the target is the latest membership, is committed and has no learner, and reports the version.
Only that report ends the retirement. The coordinator also forgets the reports of replicas that no longer exist.

**Rejected.** Reporting the committed voters is not enough: the stale report lists voters that were committed once. A term in the report
does not help either, because the coordinator cannot know that a term is the latest.

**Cost.** One more round trip per replacement. `LogDescriptor` has a new stored field, 0 when absent, and `LogStatus` changes in protocol 3.

**Tests.** `membership::only_a_leader_with_a_quorum_confirms_the_committed_target` (consensus) and
`log_membership::the_confirmation_of_an_earlier_equal_target_ends_no_replacement` (coordinator).
