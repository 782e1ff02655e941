# C761: a transaction of several logs gets 40001 from its own expired attempt

**Found by** a test of transactions, whose only session got 40001 on an overloaded machine.

**How it showed.** After a pause of 2.3 s of two ingest workers, up to 11 of 16 commits of disjoint keys failed.

**Cause.** The frontend started the next attempt without aborting the prepares of an expired one, or aborted them only in the background. A log that had not applied the cut after the deadline still had the
old prepare, whose writes conflict with the reads of the new one.

**Fix.** Before any further attempt, the frontend waits until every log has confirmed the abort.

**Rejected.** Waiting for the old deadline, which would add 2 s to each retry under contention.

**Cost.** A retry waits for one more cut.

**Second fix.** An abort can overtake a copy of its prepare that is still on a broken connection. That was found by reading. The leader now remembers up to 16,384 aborted identifiers until their
deadlines, and answers such a copy as aborted. A copy names its term, so a later leader needs no such list. It costs about 1 MiB per log at most.

**Tests.** `a_commit_does_not_conflict_with_its_own_expired_attempt` failed without the first fix. It depends on a race to fail, but not to pass.
Its script had no conflict in 6 pauses on the fixed build. `a_prepare_that_its_abort_has_overtaken_does_not_conflict_with_the_next_attempt` (ingest) covers the second, and fails without it.
