# C1129: after a coordinator failover, the documented check of a replication factor reports that it is done

**Found by** the tester of the clients, in a try of the fix of [C637](C637-replication-check-reports-done-early.md). The query gave 0 with none of 20 new replicas hydrated, and 20 a second later.

**Cause.** The list of operations is volatile. A new leader answered with its empty list before the workers had reported what they build.

**Fix.** The leader's description says whether it has reviewed the placements with a current report of every worker that is up, and `tidemark.operations` waits for that. The description itself does not wait,
because `tidemark status` must answer while no cut is possible. Its list and the gauges can still be empty for that moment, and no procedure depends on them.

**Cost.** After a failover, the relation waits until each worker has reported or counts as down. After 30 s it gives 55000.

**Test.** `a_new_leader_lists_operations_only_once_the_workers_have_reported`, which fails without the fix.
