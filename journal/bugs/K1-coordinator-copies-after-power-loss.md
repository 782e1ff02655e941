# K1: coordinators on copies from the last second lose its cuts undetected

**Found by** an earlier review of the lineage; a tester's script confirmed it.

**How it showed.** All hosts lose power, and the coordinators return on copies from the last second. That second's acknowledged transactions
across logs and its DDL vanished, and no node exited. By reading, so can the last write of one log: a later cut finds its deadline passed.

**Cause.** The ingest workers wrote `lineage.last` without an fsync, and the acknowledgment did not wait for it.

**Fix.** The workers fsync the file and report that. The leader publishes a cut that changes a table or the catalog once a majority of the
workers with logs has stored it (`coordinator/src/witnesses.rs`). Three other paths had the same mistake:

- A restarted register began at the last committed cut, which published it. It now waits for a request with a released value.
- `lineage.last` was overwritten for a new epoch before `lineage.json` had that epoch, which erased the evidence of the previous one.
- A node that missed a cut during a reconnect stored nothing until the next change.

**Rejected.** An fsync alone leaves the time between the acknowledgment and its end. A wait without a timeout deadlocks: the worker that
would replace a dead or full one registers through a publication.

**What remains.** The loss is detected, not undone: only the replaced directories had the cuts. A cut that is published while most
witnesses are down or cannot write has fewer witnesses, or none. With none, the disks after the rollback equal those of a run in which the
power failed before the cut. That run must be served, so no check at the start can refuse this one. It takes the failure of two groups.

**Cost.** One fsync and one message per ingest worker and cut with writes, on the path of each write, and one fsync per coordinator beside
it. The median of sequential inserts rose from 7.3, 8.0 and 6.6 ms to 9.1, 7.6 and 8.9 ms (development builds, one disk, a load average of
85 on 32 cores). Publications pause for `--node-timeout` when half of the witnesses fail. With two witnesses, a slow one delays the
writes of the other: a tester measured 430 instead of 15 ms at a round trip of 400 ms. One new message.

**Tests.** `a_coordinator_copy_from_just_before_a_power_loss_is_refused`, which observes the fsyncs through a preloaded library, and
`coordinator/src/tests/witnesses.rs`. The tester's script reverts `lineage.last` although it was fsynced, so no fix can pass it.

**Closed later.** The timeout and the gate for frontends are gone: nothing is published without a majority of the witnesses, and only the leader recovers a
register. [The decision](../decisions/witness-quorum.md) has the proof and the cost, and `fencing/witnesses.rs` the tests.

`tests/known_issues/rollback_with_witnesses.py` is the expected failure of the undetectable case.
