# C4: slow views are rebuilt without end, and overloaded ones never

**Found by** the independent tester of stress (`slow_hydration_never_completes.py`, `overloaded_view_is_never_rebuilt.py`).

**How it showed.** A view that needed over 60 s to hydrate under writes started again and again. An overloaded view was never rebuilt, pinned
its inputs, and answered 200 s after the last write, although its snapshot took 0.7 s.

**Causes.** The leader limited the hold of a hydrating view to the resume history. And a view was rebuilt only when an input refused it, which
the hold of its own stream prevented for as long as it made any progress.

**Fix.**
- A worker reports how far behind each hydration has left its view, until the view has caught up. The leader extends the hold by that, up to 1 h.
- A view ends its own build once no hold needs its next changes, and it has spent as long on such changes as a rebuild is estimated to take
  (`compute/src/backlog.rs`). It checks between any two timestamps, because one message can hold minutes of work.

**Rejected, by reading.**
- Expiring a stream's hold by the age of its timestamp. The input's worker knows neither the cost of the consumer's snapshot nor the running time,
  and would also end slow subscribers, replays and copies.
- Counting elapsed time instead of time in steps. Every view would be rebuilt after a long outage of a log.
- Estimating a rebuild by the last hydration alone. A view that was created on empty tables would look free.

**Cost.** Frontier exceptions have a new field. The inputs of a hydrating view keep more changes, within the history budget and quota. The subscriber
of a view that lags by more than the resume history now gets the documented 72000, where it used to fall behind without bound.

**Limits that remain.** A view whose changes an archive lacks works through its backlog, because a rebuild would have to replay it anyway. A serving
copy has no hold of its own, so neither rule applies to it; its readers fall back to the view. A subscriber that reads slowly keeps its changes up to the quota.

**Tests.** `an_overloaded_view_abandons_its_backlog` (history), `a_view_also_holds_the_duration_of_its_hydration_until_it_has_caught_up` (timeline),
and those of `backlog.rs`.

**Expected failure.** `tests/known_issues/lagging_view_ends_subscription.py`. A subscriber gets 72000 when its view abandons a backlog.
