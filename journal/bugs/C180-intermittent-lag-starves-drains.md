# C180: intermittent lag leaves a drain one review in 20 s

**Found by** reading the reconciler. Its test was not run without the fix.

**How it showed.** One replica is late for 0.5 s in every 1.5 s, as under periodic bulk writes. Moves whose snapshots run one at a time then start once in 20 s.
On real processes with a table of 60 MB, a drain of 30 replicas still ended after 27 s.

**Cause.** A rise of lag lasts until no replica has been late for 3 s, and at most 20 s. The number of late replicas at its end becomes the normal one.
If that sample has none, the next rise starts at once. A split fares worse than a move: its one review only requests the plan, which expires after 10 s.

**Fix.** `PauseBudget` counts the time for which requested operations have paused, less the time for which they could start. At 20 s they ignore lag for 20 s.
Optional operations pause as before. Taking the peak of a rise as the normal number was rejected: one peak would hide the lag that later operations cause.

**Test.** `a_drain_has_half_of_the_time_beside_a_view_that_is_late_intermittently`.
