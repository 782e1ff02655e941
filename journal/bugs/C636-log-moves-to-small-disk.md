# C636: the balancer moves a log to a disk that is too small, and back, without an end

**Found by** a test of the membership. The log was sent every 7 s, and a healthy new worker never got its share.

**Cause.** The target was checked only for memory. Its disk error was forgotten with the failed replica, and it had the fewest replicas again.

**Fix.** Ingest workers report their free disk space, and a target needs twice the log's size beyond the reserve. That estimate omits archives and other errors, so a worker that has lost a replica
to an error also gets no move for a minute, and twice as long after each further loss.

**Cost.** One more report. A repaired worker waits for the end of its backoff, unless it restarts. A failover forgets the backoff.

**Tests.** `no_log_moves_to_a_disk_without_space_for_two_checkpoints` and `moves_to_a_worker_whose_replicas_fail_become_rare`.
The script and its control pass on the fixed build. The Rust tests were not run without the fix.
