# C19: commands that accept what they cannot do

**Found by** the tester of the operator's tools: `drain_cannot_be_undone.py`, `force_rejoin_does_not_resume_log.py`.

**How it showed.** A drain of one of three ingest workers was accepted, never ended, and could not be undone. `force-rejoin` without two of
three workers reported success and turned `/readyz` to 200, and no write committed.

**Cause.** A drain only set a flag. The override only ended the wait for reports, and one voter of three is no majority.

**Fix.** The coordinator refuses a drain with 55000 if a log would have more draining members than spare workers that are up, or a cluster
with a view on the node would have no worker. `force-rejoin` leaves a log without a majority waiting, fails, and names the remedy: to start
the workers, with empty disks if need be. It still serves a log whose retiring member and its replacement are both down.

**Rejected.** Letting the override remove voters: the survivor may lack entries that the other two committed, and they may return.

**Cost.** A dead worker can be drained only once a replacement has been added; before, that drain waited for one. A drain that an earlier
release has accepted stays in force, and new logs use that worker if there is no other.

**Tests.** `log_membership::a_drain_that_no_worker_can_take_is_refused` (coordinator),
`log_membership::a_log_without_a_majority_reports_no_leader_and_refuses_the_override` (operations).
`a_restarted_replica_waits_for_two_lost_peers_until_the_override` expected the override to succeed for one replica of three, and then resumed a
second. It now loses a retiring member and its replacement, and expects writes while both peers stay paused.
