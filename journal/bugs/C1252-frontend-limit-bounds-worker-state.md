# C1252: a third of the frontend's limit bounds the worker's state for a `DISTINCT` aggregate

**Found by** a test of the fix of C250, of which it is a regression. `count(DISTINCT body)` over 50 MB gave 53200 through a frontend with a limit of 128 MiB.

**Cause.** That fix lowered a peek's `max_bytes` to what the frontend can receive. The worker applies the field to its state too.

**Fix.** A peek whose answer is one row of scalars has the statement's whole limit again. A first version chose those with a `DISTINCT` aggregate, which caused [C1293](C1293-grouped-distinct-exceeds-frontend-limit.md).

The fix of [C1291](C1291-frontend-limit-bounds-grouped-state.md) has replaced that exemption.

**Test.** `the_state_of_a_distinct_aggregate_needs_no_memory_of_the_frontend`.
