# D29: a view without a backlog of its own is rebuilt, and ends its subscriber

**Found by** a tester of the fix of C4, which caused it (`caught_up_view_abandons_subscriber.py`).

**How it showed.** A view with retained history worked through a burst for longer than `--resume-history`. A cheaper view kept up with it, but was rebuilt.
Its subscriber got 9 of 50 versions and then 72000. The rebuild waited for the input, so it gained nothing.

**Cause.** The backlog timer counted every step outside the hold, whatever the uppers of the inputs.

**Fix.** The timer is reset while all replicas of an input's partition have at least half the view's lag.

**Rejected, by reading.** Resetting the timer when the view waits for a message: one with a backlog can also wait for the network. Requiring current
inputs: an overloaded view behind a slightly lagging one would never be rebuilt.

**Cost.** An overloaded view can reach twice the lag of its slowest input before it is rebuilt.

**Test.** `a_view_that_keeps_up_with_a_lagging_input_keeps_its_subscriber` (history).
It failed now and then under CPU load. Nothing ensured that the cheaper view kept up: if it got less than half of its input's CPU time, it was left with a backlog of
its own, which it may abandon. The input now ends in a step that outlasts the test, with the same 30 changes and limits before it. Without the fix the test then gets no further change.
