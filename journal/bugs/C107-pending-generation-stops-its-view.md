# C107: a repartitioning stops the view that serves

**Found by** a tester of the fix of K31, once.

**How it showed.** After `SET (PARTITIONS = 8)` and growth from 59% to 67% of the total limit, the view gave 53200 for some seconds.

**Cause.** The partitions of the pending generation filled the rest of the limit. The worker then stopped its largest partition, which was the one that served.

**Fix.** Pending partitions stop first, and a build of another partition does not count them. Those of a view that retains history are exempt, because
its archive starts with them.

**Cost.** A repartitioning for which both generations do not fit stays pending until there is memory. Before, it could complete through that outage.

**Test.** `a_pending_partition_yields_to_larger_ones_that_serve` in `compute/src/view_memory.rs`.
