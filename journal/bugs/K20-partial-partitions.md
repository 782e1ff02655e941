# K20: some partial partitions stall clients for as long as they last

**Found by** the fault tests.

**How it shows.** A frontend is cut off from the coordinator leader only, a view from all replicas of an input, or frontends from different
log replicas.

**Cause,** by reading. No node relays for another, and a leader stays while its followers hear it.

**Fix** of the first case: [detours](../decisions/detours-and-handovers.md) through the other coordinators.

**Fix** of the other two cases: [tunnels](../decisions/tunnels.md) through another worker or frontend.

**Test.** The fault `CoordinatorPartition` on a frontend, an ingest worker and a compute worker; the planted bug `missing-detour`. Both tests of `fencing/partial_partitions.rs` failed without tunnels.

**Cost.** A link that drops packets stalls its clients for about 7 s: 5 s until the connection fails, and 2 s for one direct dial. The third node copies all bytes of the tunnel.
