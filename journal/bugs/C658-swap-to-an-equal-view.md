# C658: a subscriber does not follow a swap to an equal plain view

**Found by** the tests of the promises.

**Cause.** With an equal plan, the subscription kept the read set of the old view, and so ended when that was dropped.

**Fix.** It binds the statement again and restarts its streams, without the two snapshots of a difference. A drop after a pending swap no longer ends it.

**Cost.** A query with state reads its inputs again at such a swap.

**Test.** `a_subscriber_follows_a_swap_to_an_equal_view` in `crates/tidemark/tests/live_changes/subscriber_plans.rs`.
