# D24: a long compute outage ends a subscription

**Found by** reading, during the fix of D21 (`compute_outage_ends_subscription.py`).

**How it showed.** A view's only compute worker was down for longer than `--resume-history`. A subscriber that stayed connected got 72000.

**Cause.** The subscription hold moved with the clock while the view was down, whereas the subscriber's position could not.

**Fix.** A view with a partition whose replicas are all down or hydrating has an outage, as a table without a log has. The holds of its subscribers and of
those downstream stop, also across a change of leader. The view must then replay the outage, so the hold stays for the outage's duration and
the resume history after it. A view that is only slow has no outage, so an overloaded one is still rebuilt, and neither has one that stopped at a limit.

The same mistake was in a subscription that joins several collections, which is [D27](D27-other-inputs-of-a-subscription-expire.md).

**Cost.** The inputs of a subscribed view keep their changes while it is down or crashes in a loop, within the history budget and quota. A new leader
forgets the extension for the replay, and allows the resume history from its election.

**Tests.** `a_subscriber_outlives_an_outage_of_its_view_that_exceeds_the_resume_history` (history). In `timeline/tests/retention.rs`:
`a_subscription_hold_stops_while_its_view_is_down_or_hydrating_also_under_a_new_leader` and `the_other_inputs_of_a_subscription_keep_the_history_of_one_that_is_down`.
