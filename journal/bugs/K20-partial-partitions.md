# K20: some partial partitions stall clients for as long as they last

**Open. Found by** the fault tests.

**How it shows.** A frontend is cut off from the coordinator leader only, a view from all replicas of an input, or frontends from different
log replicas.

**Cause,** by reading. No node relays for another, and a leader stays while its followers hear it.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `known_faults.py`.
