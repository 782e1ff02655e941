# C45: the dead only worker of a cluster cannot be drained

**Found by** the tester of the operator's tools: `dead_worker_of_a_cluster_cannot_be_removed.py`.

**How it showed.** The drain never ended, and the views stayed unreadable beside idle workers.

**Cause.** A cluster shares all workers only if no worker names it. The drained worker named it until it left, and left only without replicas.

**Fix.** A draining worker does not count as a member.

**Rejected.** Applying that only to a worker that is down: the result of a drain would depend on whether it comes 1 s or 3 s after the crash.

**Cost.** Draining the last worker of a cluster, also a live one, moves its views to the workers of the other clusters.

**Test.** `drains::the_views_of_a_cluster_whose_last_worker_is_drained_use_the_other_workers` (operations).
