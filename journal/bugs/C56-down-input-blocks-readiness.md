# C56: an outage of one cluster keeps restarted workers of another unready, and blocks their drain

**Found by** a tester of the operator's tools (`lagging_input_blocks_readiness_and_drain.py`).

**How it showed.** A view read one whose worker was down. After a restart its own worker failed `/readyz` for the whole outage, and `tidemark drain` timed out.

**Cause.** Both waited for a hydration that could not end. The fix of C39 exempted only stopped views.

**Fix.** A hydrating replica is treated like a stopped one while all replicas of a transitive input's partition are down, or more than 5 s behind its snapshot.
An input that is only hydrating does not count, or workers would be ready too early after a common restart. A drain still waits if the drained replica
is hydrated, because that one answers stale reads.

**Cost.** None.

**Test.** `a_view_whose_input_is_down_delays_neither_readiness_nor_a_drain` (operations).
