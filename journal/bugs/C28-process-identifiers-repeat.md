# C28: process identifiers repeat after 2,146 backups

**Found by** the independent tester of answers.

**Symptom.** `pg_terminate_backend` ended a session of another frontend too.

**Cause.** A frontend's range of process identifiers was its node identifier modulo 2,147, and each backup takes a node identifier.

**Fix.** The coordinator leader gives a registering frontend a range that no node has, and stores it in the node's descriptor. The search starts at the
old value, so identifiers change only where they collided.

**Rejected.** Skipping colliding node identifiers needs no new field, but keeps the collisions that an earlier release has made.

**Cost.** A field in the stored metadata and in the protocol. At most 2,147 frontends can be registered at once.

**Test.** `frontends_keep_distinct_process_id_ranges_after_any_number_of_registrations` in the coordinator.
