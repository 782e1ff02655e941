# Moving leadership away from a slow or unreachable leader

## Problem

On separate machines, logs kept leaders that had lost a third of their CPU time. I added four faults to the checker, each
of which lasts until the leader is replaced and every session has succeeded. All four ran into its 60 s timeout.

The partition from the coordinator leader was supposed to be handled: a follower takes over from a leader that is marked
down. Its 500 ms timer was a `sleep` inside a `select!` loop, which every change to the metadata restarted. Under the
checker's DDL loop it never fired. It is an interval now.

## Options

| Option | Verdict |
|---|---|
| The leader resigns when its commit latency is high | It cannot tell its own slowness from overload, so saturation would rotate leaders. Not built. |
| Followers forward the writes of a frontend that cannot reach the leader | Also covers frontends with different partitions, but needs a second write path and does nothing for a slow leader. Not built. |
| A frontend asks a follower to take over | Two frontends with different partitions would move the leader back and forth. Not built. |
| The coordinator reorders the preferred leaders | The balancing of leaders would undo it. Not built. |
| The coordinator compares the replicas and marks slow ones as avoided | Chosen. All replicas apply the same cuts, so a follower's lag predicts its speed as the leader, and the reports exist already. |

Frontends probe on connections of their own. On the connection of the submissions, a bulk load would make any leader
look slow.

## Measurements

`tidemark-checker gaps --no-bulk-writes --backlog-rows 10000`, dev profile, four or five clusters at once on a 32-core VM
that was also compiling. The longest write gap without a fault was 191 to 341 ms.

| Fault | Before | Leader replaced after | Longest write gap |
|---|---|--:|--:|
| Coordinator leader cannot reach it (2 runs) | No write for 60 s | | 1,917 ms |
| One frontend cannot reach it (2 runs) | Kept for 60 s | | 2,389 ms |
| 100 ms on its links to coordinators, frontends and views (2 runs) | Kept for 60 s | 1.7, 1.9 s | 471 ms |
| Runs for 25 of every 250 ms (3 runs) | Kept for 60 s | 2.1, 2.1, 2.3 s | 511 ms |

The first three rows precede the weighting below, which does not affect a replica that is always slow. The partial
partitions miss the 1 s target of a complete one. That is the price of 1.5 s of evidence.

With all four faults three times each in one cluster, the longest write gaps were 1,858, 2,709, 598 and 519 ms.

`saturate` for 50 s on 2, 4 and 8 cores moved nothing. The highest score of any replica was 2, and 30 avoids it.

## Wrong guesses

- "A slow replica is slow in most samples." With equal weights for slow and other samples, the paused process was
  avoided only after 6.8 and 10.5 s, and not for all of its logs: it catches up each time it runs. The probes' fixed interval
  also equalled the period of the pauses. Slow samples now count twice and the interval is random; I did not measure
  the two apart.
- "100 ms on all links is too little for an election." With that delay on the links to its followers too, the leader was
  replaced without this mechanism, after a write gap of 1.6 s. The fault therefore spares those links.
