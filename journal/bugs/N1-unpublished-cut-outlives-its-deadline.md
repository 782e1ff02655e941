# N1: a write appears after its deadline has passed by every clock

**Found by** a review of the write protocol; a script on real processes confirmed it.

**How it showed.** A `COMMIT` gave 40003. The client waited 15 s, longer than the documented 10 s, and a strict read lacked the row. Then the row appeared. No clock was wrong.

**Cause.** The cut was committed but unpublished when the leader died. The other two coordinators served the oracle, and could not reach each other. The deadline bounds the
timestamp of the cut, and says nothing about when it is published.

**Fix.** [Deadlines exist only on the timeline](../decisions/unknown-outcomes.md).

**Tests.** `a_committed_cut_that_is_published_after_the_lifetime_is_not_missed` holds back the publication by pausing the only witness, which needs no race. The simulator's
`StalledPublication` has the original partition, with rows, and finds the planted bug `deadline-by-elapsed-time`.

An independent check found the first test less strict than the original script: it commits DDL, which does not pass through the write client or a log, and its leader survives.
`rows_of_a_cut_that_a_later_leader_publishes_after_the_lifetime_are_not_missed` has both. It pauses the two witnesses without the log, and kills the leader.
The original partition was also repeated on real processes. For 33 s a plain read lacked the row while all three documented checks waited, and after the partition the row was visible.

**Not tried: finishing the check while the old frontend is silent.** The metadata now has a list of terminations for pooled clients
([W626](W626-outcome-check-behind-a-pool.md)), and a frontend's own sessions could check it too. But a frontend that has missed an evicted entry would have to end all its sessions, and
`pg_terminate_backend` would answer without knowing whether the session exists or belongs to the caller. The present 57P03 delays the check, and never makes it wrong.

**Expected failure.** `tests/known_issues/outcome_check_needs_old_frontend.py`. The check after a lost connection gives 57P03 while the old frontend is dead.
