# C637: the documented check of a replication factor reports that it is done too early

**Found by** a test of the operator's procedures. The query gave 0 when 2 of 40 new replicas existed.

**Cause.** It counted the unhydrated rows of `tidemark.placements`, which lists only the replicas that the reconciler has started.

**Fix.** The procedure counts the builds in `tidemark.operations`, which lists the waiting ones too. `/readyz` now [waits for them](C611-ready-worker-lacks-its-replicas.md) as well.

**Rejected.** Listing missing replicas in `tidemark.placements`: every query that counts its rows would count replicas that do not exist.

**Test.** `a_replica_without_memory_is_reported_until_it_fits` runs the query from the manual while two replicas wait.
