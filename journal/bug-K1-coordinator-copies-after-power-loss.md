# K1: coordinators on copies from the last second lose its cuts undetected

**Open. Found by** an earlier review of the lineage; a tester's script confirmed it.

**How it shows.** All hosts lose power, and the coordinators return on copies from the last second. That second's acknowledged transactions
across logs and its DDL vanish, and no node exits.

**Cause,** by reading. The other nodes' `lineage.last` is written without an fsync and after the acknowledgment, so no witness of those cuts
survives.

**Tried.** No code yet. An fsync of the file alone narrows the window, but does not close it: a witness must be durable before the client
has its answer. That puts one more fsync into each commit across logs. The script reverts files whether or not they were synced, so a fix
needs a test that observes the fsync, such as the simulator's power loss.

**Test.** An expected failure in `tests/known_issues`: `k1_coordinator_copies_after_power_loss.py`.
