# Routes to the coordinator leader, and replacing an impaired one

## Problem

| Fault at a32ec70 | Result |
|---|---|
| The leader is paused for 300 of every 400 ms | 1 to 5 % of the commits, for good |
| The leader reaches no ingest worker | No commit |
| A frontend is cut off from the leader alone (K20) | Its reads stop after 2 s |
| The leader alone has a round trip of 400 ms (K21) | 2 s per write |

Only one rule judged the leader: most nodes had fallen silent. It had no backoff.

## Options

The alternatives were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| How does a node notice? | Pings that only a leader answers | The silence of the feed. It misses a link that fails only toward the leader, until the connection times out after 5 s and the node's views have moved |
| What does a follower forward? | The feed that it receives as a node, from the hub that workers use as relays | A feed built from its own Raft log, which lacks publications, pacing and compaction |
| How many detours? | One, chosen at random and rotated | All followers at once, which multiplies the connections during each long election |
| How are loops prevented? | A coordinator answers and forwards only while its direct route works | A hop count, which lets a node keep a detour that drops its reports |
| What is impaired? | A quorum delay of four times a follower's | Counting lost leases, which misses slow links and a CPU quota, and rotates leaders on a saturated machine. The latency of commits, which no follower can measure for comparison |
| Silent ingest workers | They count only if they report on a detour | Silence alone. No coordinator reaches such workers, so a handover gains nothing |

## Measurements

One run of a development build on three cores of a busy machine. One client commits transactions across three logs, with pauses of 50 ms.

| Fault | Longest gap in the first 10 s | Rate in the next 10 s, relative to no fault |
|---|--:|--:|
| Pauses of 300 in 400 ms | 1.57 s | 102 % |
| Links to all ingest workers blocked | 0.97 s | 111 % |

In the second row, the detour alone ends the gap, because the handover follows 1 s later. The handover saves one hop per report and cut.

## Cost

Four pings per node and second at the leader, and ten probes per pair of coordinators and second. Their CPU time was not measured.

The fault `CoordinatorPartition` required a log's leader to be replaced. With several coordinators it now requires the worker to stay up and its logs to accept writes.
