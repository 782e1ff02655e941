# C43: a draining frontend is removed while it is alive

**Found by** the tester of the operator's tools: `draining_node_is_removed_while_alive.py`.

**How it showed.** After a pause of 3 s, every transaction of a draining frontend got 72000 once it was older than the default history. A backup,
which is such a frontend, failed in the same way.

**Cause.** The leader removed a draining node after `--node-timeout`, and then ignored its reports.

**Fix.** A draining frontend is removed only after `--hold-lease`. The leader also accepts the holds of a removed one, under the usual lease, so a
longer pause costs it the same as any other frontend. Identifiers of nodes are never reused, and `tidemark.holds` lists the owner as `a removed frontend`.

**Rejected.** Exiting: a supervisor would start it again as a frontend that is not draining, and a backup would fail. Registering again: every
clone of the control client carries the old identifier.

**Cost.** A stopped draining frontend or a finished backup stays listed for 5 s instead of 2 s. After a pause beyond the lease, the other frontends
still do not list its sessions in `pg_stat_activity` or signal them.

**Test.** `drains::a_draining_frontend_that_was_removed_during_a_pause_has_holds_again` (operations).
