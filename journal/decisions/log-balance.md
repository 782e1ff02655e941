# Log replicas follow the ingest workers

## Problem

At a32ec70, a log replica moved only after a loss or for a drain. Of six workers with eight partitions, two that returned after their replacement stayed empty
for good, and so did added ones. A new table got no replica there either, because tables share the logs of their partition indexes.

## Decisions

The alternatives were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| What is evened out? | The number of replicas. It changes only with the metadata, so nothing moves at a steady load and the moves provably end | Bytes and rates. They need hysteresis, and help little until a table can leave its log |
| How many moves at once? | One per deployment, as an optional operation of the reconciler | One per worker. Each adds a fourth copy and loads a source, and nothing is urgent |
| A worker that keeps failing | It must have reported for 20 s | Moving at its registration, which would cost each log its redundancy again at the next crash |
| The target's memory | Twice the log's estimate | Exactly the estimate. Writes are admitted by the fullest replica, so the move could stop them |

Doubling three workers with eight logs takes 12 moves, which is the minimum.

Logs are now [removed](../bugs/K32-logs-are-never-removed.md), and tables [move](table-moves.md) between them.
