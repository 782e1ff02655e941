# C185: a short stall of a compute worker ends the throttling of an overloaded table

**Found by** a tester of backpressure, on a busy machine. It is open.

**How it shows.** About 30 closed-loop writers offer ten times what three join views process. The table is throttled, and reads answer at once.

- The worker is paused for 2.2 s. The limit ends, the writers add about 4,000 rows in a second at a capacity of 300, and the views are behind for 20 s.
- In one run of an earlier build, at a load average of 200, no limit started for 28 s after a failover of the coordinators. No read of the views succeeded in the remaining 90 s.
  Three failovers on a quieter machine were followed by new limits, and reads succeeded.

**Cause.** A silent worker counts as dead after 1.2 s, and views without progress for 3 s as stalled. Neither throttles, so that one bad view cannot stop a feed.
The second case probably had steps above 3 s, which grow with the backlog; it has no trace.

**Possible fix.** Keep an existing limit until the worker is down, and let a new leader adopt the frontends' last limits.
