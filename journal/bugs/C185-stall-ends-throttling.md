# C185: a short stall of a compute worker ends the throttling of an overloaded table

**Found by** a tester of backpressure, on a busy machine.

**How it shows.** About 30 closed-loop writers offer ten times what three join views process. The table is throttled, and reads answer at once.

- The worker is paused for 2.2 s. The limit ends, the writers add about 4,000 rows in a second at a capacity of 300, and the views are behind for 20 s.
- In one run of an earlier build, at a load average of 200, no limit started for 28 s after a failover of the coordinators. No read of the views succeeded in the remaining 90 s.
  Three failovers on a quieter machine were followed by new limits, and reads succeeded.

**Cause.** A silent worker counts as dead after 1.2 s, and views without progress for 3 s as stalled. Neither throttles, so that one bad view cannot stop a feed.
The second case probably had steps above 3 s, which grow with the backlog; it has no trace.

**Root.** Five rules ended a limit on missing evidence: a silent worker, a rebuilt view, a stall, a low measured rate, and the lease of the frontends. A sixth was the
new leader's empty state. Each is a guess, and a wrong one admits all waiting writers at once. By reading, a restarted worker was worse than a paused one: its views
counted as hydrating until they had caught up, which they never did without a limit.

**Fix.** Missing evidence no longer ends a limit.

- Causes stay causes while they are silent or rebuilt, and the limit keeps its capacity. They are measured again as soon as they have hydrated.
- A stall or a low rate raises the limit by 65 % per second until it is unused. A wrong guess then costs little.
- The lease is deleted. Frontends repeat their limit, its capacity and its causes, and a new leader adopts them.

Longer timeouts were rejected: they move the burst to a longer pause. The cost is that a table whose overloaded views have no worker stays at half of their last
capacity until its writers use less.

**Tests.** `coordinator/src/backpressure/tests.rs` pauses the views of a tenfold overload for 1 to 10 s. `overloaded_views.rs` pauses a real worker until it is down.
