# C1291: a third of the frontend's limit bounds the worker's state for a grouped aggregate

**Found by** a test of the fix of [C1252](C1252-frontend-limit-bounds-worker-state.md), with `mode()` over 50 MB. It is a regression of the fix of C250.

**Cause.** A peek had one limit for its answer and its state. Only ungrouped aggregates of scalars were exempt from the frontend's share, because the answer of a grouped one can be as large as its state.

**Fix.** A peek has a second limit, `max_state_bytes`, for an aggregation or a top-k. It is the statement's limit, and the worker's pool still bounds the state. The worker stops building an answer at `max_bytes`.
The exemption is gone, so the frontend's share bounds every answer of a round. That includes the rows of a split view for a `DISTINCT` aggregate, and peeks with many keys, which had the statement's whole limit.

**Cost.** One byte or more in each peek of protocol 5.

**Tests.** `the_state_of_a_distinct_aggregate_needs_no_memory_of_the_frontend` and `a_grouped_state_that_does_not_fit_the_worker_is_refused` (`resource_limits/large_values.rs`).
