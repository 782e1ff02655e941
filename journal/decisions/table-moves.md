# Moving a table while it is read and written

## Problem

A table's partitions were fixed at its creation, and all unpartitioned tables shared one log. A feed that outgrew its log needed a new table, a copy, and
new views, and lost its subscribers and its history.

## Options

The alternatives were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| How do rows move? | One worker scans, follows the changes and writes ordinary blind transactions | Writers that write both generations. It needs no pause, but every write becomes a transaction of several logs for the whole copy, and the backfill conflicts with hot keys. Handing over checkpoint files, which cannot split a partition |
| How does the copy end? | A freeze in the catalog, which the existing conditions of commits enforce | One transaction that has read the whole table. It never commits beside a feed without a reservation, which is a freeze that a change of leader forgets |
| A freeze that takes too long | The move is cancelled | Resuming writes and freezing again. That was written first: it has no bound on the share of time for which writers wait |
| Earlier times | The old generation stays, frozen, and clients redirect by timestamp | Planning in the catalog of the timestamp, which is evicted long before retained history expires. Rewriting the archives, which costs the whole history |
| A running view | Its stream is redirected, with a filter if the new count is no multiple of the old | A new generation of every reader, which is a snapshot of each |
| Who stops a stream at the switch? | The old replica | The reader. Its inputs can be ahead of its metadata, so it would pass the switch on a generation that gets no writes |
| The old store's upper | It keeps advancing, and the replica refuses the later times | Stopping it. Checkpoints, frontiers and archives all assume one upper per log |
| The count of a removed generation | It is part of the generation's number, which also fits beside the index in the existing records and file names | A list in the catalog, which grows for good, because a view can name a generation for years |
| Reads from before the switch | 40001 | Validating them in both generations, which needs a read timestamp per partition |

## Why column types do not use it

All of the above rests on equal rows in both generations. A rewriting `ALTER COLUMN ... TYPE` needs the opposite: the streams must retract every old row and insert
every new one at the switch, and the staged definitions of the views must hydrate from the target before it is valid. Only the copier would be shared.

## Next steps

- Types that need a rewrite: a cast in the copier, and a staged view that names the target's partitions and has no redirect.
- Several copiers, one per old partition, for a feed that is faster than one.
- The tables of sources. Their `MOVE` changes need both keys in one partition.
- A table that has cooled keeps its log, and logs are evened out by count, not by rate.
