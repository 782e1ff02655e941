# C611: a restarted compute worker is ready without its replicas

**Found by** a test of the operator's procedures.

**How it showed.** A worker that had been down for 4 s was ready after 0.1 s. The rolling restart then stopped the only replica of a view, and a read `AS OF` 8.5 s ago gave 72000.

**Cause.** Readiness examined only placed replicas. The rebuild waited, because the leader kept the free memory of the former process, or had no report after a failover.

**Fix.** A compute worker is not ready while a running range of its cluster lacks a replica or a second zone that it could provide. That follows from the metadata alone, so it covers every reason to wait, and the
pauses between batches. An ingest worker is not ready while a log has yet to move to its zone. The leader forgets a worker's memory when another process registers.

**Wrong guess.** Forgetting it when the registration commits is too late: that same cut already places replicas. The new test caught that.

**Rejected.** Asking the leader for its waiting operations: every worker would be unready during an election.

**Cost.** While a replica fits nowhere, the workers that lack it stay unready, and a rolling restart waits. A probe visits all views once.

**Tests.** `a_worker_is_not_ready_before_its_replicas_are_placed` and `a_returned_zone_is_awaited_until_it_has_its_logs`.
Its script and the control pass on the fixed build.
