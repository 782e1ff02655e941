# C1252: a third of the frontend's limit bounds the worker's state for a `DISTINCT` aggregate

**Found by** a test of the fix of C250, of which it is a regression. `count(DISTINCT body)` over 50 MB gave 53200 through a frontend with a limit of 128 MiB.

**Cause.** That fix lowered a peek's `max_bytes` to what the frontend can receive. The worker applies the field to its state too.

**Fix.** A peek with a `DISTINCT` aggregate has the statement's whole limit again. Only there is the state much larger than the answer.

**Cost.** The answer of such a peek is allocated before the frontend can refuse it, as before C250's fix. A second limit in the request would avoid that.

**Test.** `the_state_of_a_distinct_aggregate_needs_no_memory_of_the_frontend`.
