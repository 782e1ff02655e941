# C790: an ingest worker that returns from a pause is ready without the retained history that it missed

**Found by** a test of the operator's tools.

**How it showed.** A worker was paused while a view gained 136 MiB of history. It passed `/readyz` with none of it, so an operator would have gone on to the next node with two copies.

**Cause.** A comparison stayed valid until a file was lost or a peer returned. The worker's own absence did not end it.

**Fix.** A jump of the published timestamp by over 2 s invalidates every comparison that started before it, and starts the next one at once. That covers pauses and partitions.

**Rejected.** Watching the node's own status, because a worker that returns can skip the version in which it was down. Comparing with the `archive` hold, which also follows the
slowest dependent view, and moves back after an election.

**Cost.** After an outage of the coordinators of over 2 s, ingest workers with archives are unready for one comparison.

**Test.** `a_paused_worker_is_ready_only_with_the_history_that_it_has_missed` (fencing). It fails on 86331099.
