# C1388: a `TRUNCATE` beside steady writes takes a snapshot

**Found by** a test of the fix of W1370, on real processes. That fix made a rare race the usual case.

**How it showed.** With 100 inserts per second into another table, 10 `TRUNCATE`s caused 9 snapshots, and none before W1370. Each snapshot waits for all open upstream transactions.

**Cause.** The check for an earlier write read a catalog that already had the table's new file, before the stream had delivered the `TRUNCATE`. That counted as a rewrite.

**Fix.** If a `TRUNCATE` could explain all differences, the source queues nothing, reads on to a position after the check, and checks once more. A table that is then still stale gets its snapshot.

**Cost.** The transactions up to that position share a timestamp, and a real rewrite is noticed one check later. A source that is over 16 MiB behind, or meets a second `TRUNCATE` in that time, still takes the snapshot.

**Test.** `a_truncation_beside_steady_writes_needs_no_snapshot`.
