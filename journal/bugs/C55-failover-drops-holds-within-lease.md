# C55: a failover drops the holds of a frontend that has been silent for only 2 s

**Found by** a tester of the core (`failover_drops_holds_within_lease.py`).

**How it showed.** A frontend paused for 4.4 s, the coordinators' leader died meanwhile, and an open transaction got 72000.

**Cause.** A new leader waited only for the holds of frontends that were up. That status ends after `--node-timeout`, before `--hold-lease`.

**Fix.** If the metadata has changed within the lease, a new leader also waits for the frontends that are down. The time of a status is not stored, and that of the metadata bounds it.

**Cost.** With a frontend that has long been down, an election within 5 s of any change of the metadata delays compaction and new subscribers by 5 s.

**Test.** `a_new_leader_waits_for_the_holds_of_a_frontend_that_is_down_within_its_lease` (operations).
