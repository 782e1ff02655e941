# K20: some partial partitions stall clients for as long as they last

**Partly fixed. Found by** the fault tests.

**How it shows.** A frontend is cut off from the coordinator leader only, a view from all replicas of an input, or frontends from different
log replicas.

**Cause,** by reading. No node relays for another, and a leader stays while its followers hear it.

**Fix** of the first case: [detours](../decisions/detours-and-handovers.md) through the other coordinators.

**What remains.** Rows take no detour, so the other two cases stall as before. A view could move to a worker that reaches its inputs, if workers reported
the sources that they cannot reach. Followers of a log would need a second write path.

**Test.** The fault `CoordinatorPartition` on a frontend, an ingest worker and a compute worker; the planted bug `missing-detour`.

`tests/known_issues/cut_off_view_does_not_move.py` is the expected failure of the second case. Reads wait and are never wrong. No move was built: workers report no unreachable inputs yet, and
a rule that moves views on such reports must not move them all while the ingest workers are only overloaded.
