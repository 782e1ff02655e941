# K3: a forced rejoin of a coordinator on a rolled-back disk loses cuts

**Found by** the design of the override; a tester's script confirmed it.

**How it showed.** `--force-coordinator-rejoin` on a disk that was rolled back elected a leader that lacked acknowledged cuts. A frontend with
an empty directory served its old catalog until the first ingest worker started.

**Cause.** The flag skips the wait for the only member with those cuts, and nothing waited for the other nodes' evidence.

**Fix.** A leader registers no frontend until half of the witnesses of K1 have accepted its lineage. One of them has each acknowledged cut, so
the deployment refuses service instead. Coordinators now write `lineage.last` too. The absent one thus notices the divergence when it
returns, even for the cuts of its last second, and keeps its log.

**What cannot be done.** The override cannot keep the cuts: no running node has them.

**What failed.** The first version published nothing before that check. Registrations are publications, so no worker, coordinator or command
could start either, and three tests of clones and upgrades hung. It would also have prevented a backup from the last surviving worker.

**What remains.** A frontend that kept running, and was cut off from the lost cuts, can serve the old state until a witness reaches the leader.

**Cost.** After an election with more than half of the witnesses down, no frontend starts until they return.

**Tests.** `a_forced_rejoin_on_an_old_disk_serves_nothing`, `no_timeout_ends_the_wait_of_an_unconfirmed_leader`.

**Closed later.** The timeout and the gate for frontends are gone: nothing is published without a majority of the witnesses, and only the leader recovers a
register. [The decision](../decisions/witness-quorum.md) has the proof and the cost, and `fencing/witnesses.rs` the tests.
