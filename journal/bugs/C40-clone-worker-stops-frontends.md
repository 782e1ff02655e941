# C40: one start of a clone's ingest worker stops the original's frontends

**Partly open. Found by** the tester of operators' procedures.

**How it showed.** The worker was started with the original's `--coordinators`. All frontends exited with "the coordinators have lost cuts"
until the original's worker of that name restarted.

**Cause.** The leader stored the report by name, although another process of that node was up and followed this history.

**Fix.** The leader refuses the report of an unregistered process while the registered one is up and has reported to this leader. That one has
checked its own directory against this history, so the sender has another directory. The sender still exits.

**Rejected.** The status alone: coordinators on old copies list every node as up, and would ignore the real evidence.

**Still open.** The report counts while the original's worker is down, or has not yet reported to a new leader, because a rollback looks the same.
A tester showed the latter with a pause of 0.9 s during a failover (`clone_report_counts_after_failover.py` in `tests/known_issues`). Waiting for the node timeout
would end it, but would let frontends serve a rolled-back catalog for 2 s longer.

**Cost.** One field of a message.

**Test.** `a_worker_of_a_clone_does_not_stop_the_frontends_of_the_original` in `fencing`.

**Narrowed later.** With a [witness quorum](../decisions/witness-quorum.md), frontends no longer depend on a prompt report, so the leader waits until the
registered process has reported or timed out. While that process is down, the report still counts: it may be the only evidence of a rollback of most machines.

**A possible further rule, not built.** A worker that has followed an epoch which the reporter lacks proves that the reporter has another directory, also while it is down. The leader would have to commit
the last epoch of each ingest worker after every election, and the report would have to list its epochs. A mistake there hides a rollback, which is a loss, to spare an outage that takes a wrong flag and a second fault.
