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

## Next steps

1. **Removing logs (K32).** A log's identifier is its partition index plus one, so a later table would use a removed identifier again. A worker that was down during
   the removal would then open its old files as the new log. So logs first need identifiers that are never reused, with a map from partitions to logs in the catalog.
   A worker must then also delete directories that the metadata no longer lists, and the archives of views must leave a log before it is removed.
2. **Moving a hot table, and changing its partitions,** need the same map, and a handover of a partition's rows at one cut.
3. **C93.** A worker should report its free disk space, so that a full disk without logs counts as a disk error.
