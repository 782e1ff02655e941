# The write protocol: validation, retries and aborts

## Problem

Blind writes must never abort or lock, transactions that read must be serializable across logs, and a
change of leader must neither lose a write nor apply it twice. The options below were compared by
reasoning; only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where are reads validated? | In the leader, before the append | In every replica after the cut: the result would depend on how far each has compacted. |
| How are key reads validated? | By comparing the row at the read timestamp with the current row | By scanning the changelog: at 500,000 changes/s, a read that is 30 ms old would scan 15,000 rows. |
| What does a pending blind write cost? | Nothing per row until a reader of its partition is validated | A key index that is always maintained taxes feeds for readers that rarely exist. |
| A write meets a protected read | A blind write waits and reserves its keys; any other gets a conflict | Letting prepares that read wait deadlocks across logs. Aborting blind writes breaks their contract. |
| What does a prepare store? | Its read keys, or "whole partition" for filters | Storing the filters would make the expression encoding an on-disk format. |
| Retries | A deadline in the identifier: no later cut commits it, on any path | Without the rule, a deposed leader cannot say "never committed", and identifiers can never be forgotten. |
| A rejection after a lost request | Final if it comes from a later term, because each copy names its term | Always 40003 would turn each failover into errors. Logging rejections costs an entry per conflict. |

## Testing

The simulation in `crates/ingest/src/protocol/simulation` runs the real sequencer, cut application, store
and checkpoint code against serial execution. 100 seeds commit about 3,600 validated and 2,700 cross-log
transactions; 1,000 seeds found no violation. Seven faults were inserted one at a time, and each failed by
seed 3: no check of pending writes; a new leader that ignores uncut records, or covered prepares; no
protection of prepared reads; no test of the old row against a filter; filters lost in the stored prepare;
and no deadline for single-log records.

## Wrong guesses

- "History can be restored before the rows of a checkpoint." The store then recorded the rows as changes,
  and reads at older times came back empty. The simulation's first run failed on it at seed 0.
- "An abort need not be logged, because the deadline cleans up." It is safe, but a new leader protected every
  prepare that its predecessor had aborted in the last 2 s. The fault harness measured write gaps of 1.4 s after
  a pause, and 1.5 to 2.0 s after a partition on separate machines. With abort records, the longest of 15 gaps
  (kill, pause and three kinds of partition, on one machine) was 709 ms.
- "One transaction, one entry." A COPY of 1.4 million rows into four partitions made entries of about 35 MB.
  Two logs changed leader during it at a load average of 76; copying those entries blocks Raft's threads.
  Batches are now split into entries of 1 MiB.
- "Writes to a dropped table can be skipped." During a replay the table was still served, so its upper passed
  a skipped write. Found in review, as was the next one.
- "A blind upsert replaces the row." One that was planned before `ADD COLUMN` reset the new column. Rejecting
  it in the leader misses a prepare that is decided after the column was written, so replicas now keep the
  trailing columns when they apply a short row.

## Known gap

A frontend that cannot reach a healthy leader cannot write to that log. In two of three random partial
partitions of 4 s, some writes stalled throughout, and no follower saw the leader as down. Forwarding through
a follower would close the gap, and is not built.
