# C48: `tidemark logs` lists a dead worker as healthy

**Found by** the tester of the operator's tools: `logs_lists_dead_worker_as_replica.py`.

**How it showed.** After a worker was replaced under a new name at the same address, both names were listed with the new one's replicas.

**Cause.** The command labelled each answer with the name whose address it had dialed.

**Fix.** The status of a replica names its worker, which also applies to `force-rejoin`. The web page and the system relations dial only nodes that are up.

**Rejected.** Comparing the registered addresses: one port can have several names.

**Cost.** One more field in the status.

**Test.** `alerts::a_dead_worker_does_not_list_the_replicas_of_the_worker_at_its_address` (operations).
