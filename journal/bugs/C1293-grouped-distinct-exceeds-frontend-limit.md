# C1293: the answer of a grouped `DISTINCT` aggregate takes a frontend past its limit

**Found by** a test of the first fix of [C1252](C1252-frontend-limit-bounds-worker-state.md), which reopened C250. A frontend with a limit of 128 MiB reached 239 MiB.

**Cause.** That fix lifted the bound on the answer for every peek with a `DISTINCT` aggregate.

**Fix.** Only answers of one row of scalars are exempt. **Cost:** [C1291](C1291-frontend-limit-bounds-grouped-state.md).

**Test.** `the_state_of_a_distinct_aggregate_needs_no_memory_of_the_frontend`.
