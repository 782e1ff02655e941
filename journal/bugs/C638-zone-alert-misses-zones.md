# C638: `ZoneIndispensable` is silent about zones whose loss stops views or all writes

**Found by** a test of the operator's procedures.

**Cause.** The metric skipped ranges with one replica, and counted dead members as voters.

**Fix.** It counts only nodes that are up, and every range of a view's current generation.

**Cost.** A cluster with a replication factor of 1 in a deployment with several zones raises the alert for good. The manual defined it so already.

**Test.** `the_zones_of_a_sole_replica_and_of_the_peers_of_a_dead_member_are_indispensable`.
The script and its control pass on the fixed build. The Rust tests were not run without the fix.

**Effect on the checker.** Before it stops a zone, the checker waits for the alert to end, and so waited for good (simulator seed 23). It now requires the alert for the cluster with one replica,
which the metric never listed before. Every other group is awaited as it was.
