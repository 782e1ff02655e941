# C144: a member with a full disk blocks the drain of another, and then its own

**Found by** a tester of the fixes. It is a regression of D38's fix.

**How it showed.** One of three members had a full disk and was paused for 4 s. With two spares, the drain of another member timed out,
and so did that of the full one. Both ended only after the full worker was killed.

**Cause.** The coordinators had discarded cuts that the full member could never store. The retirement waited for each running member to
store them, and no drain began during a retirement. So each drain waited for the other.

**Fix.**

- A retirement waits for a recoverable majority, and for the successor if it runs. D38's guarantee stays: no member deletes its files before
  a majority of the new ones can recover. A recoverable successor keeps the number of recoverable members, whatever the others can do.
- During a retirement, a member is drained if a majority without it is recoverable and has copied the history. That ends a wait for a full
  successor too. Both former members keep their files until the second replacement ends.

**Rejected.** Reporting the full voter as failed: it would then be replaced without a drain, and would not count toward the majority that any
replacement needs.

**Second cause.** A full member that has restarted never reports a complete history, which a retirement required of each member that is up.
It now requires that of a majority and of the successor. Each of those has every retained time of the former member, so no time loses a copy.

**Cost.** A drain can end while a minority of the staying members is not recoverable, as it was not before the drain. Their `/readyz` says so.

**Tests.** `an_unrecoverable_member_does_not_block_the_drain_of_another`, `a_member_without_history_does_not_block_the_drain_of_another` and
`only_the_member_that_blocks_a_retirement_is_drained_during_it`.
The script of the second cause failed before the fix, and passed after it.
