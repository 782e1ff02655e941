# On-disk format 2

## Problem

Log records, checkpoints and the cuts in a coordinator's snapshot were positional `postcard`, derived from the same types as
the wire messages. Any added field would have made old files unreadable or, worse, shifted their meaning. Partial upserts,
incarnations, generations, source offsets and transactions of several records all need new fields.

## Options

| Option | Verdict |
|---|---|
| A `postcard` enum with one variant per version | Smallest, but each added field copies a whole struct and its conversion. |
| Protocol Buffers | Decoders skip unknown fields. A build that skipped `kept_columns` would apply another write than its peers. |
| MessagePack with named fields and `deny_unknown_fields` | Chosen. The catalog already uses the encoding, and an unknown extension stops the node. |

Only the last was built. Frequent values have names of one letter, and rows stay one byte string per batch.

Rewriting the files at the first start was rejected. It needs free space and a protocol for crashes, and entries of format 1
would still arrive from peers. Format 1 is converted as it is read, and disappears with the next checkpoints.

## Cost

CPU time of three ingest workers per change, release builds, five alternating runs on a 32-core VM at a load average of 45
to 150. The new build also had other changes. Throughput varied by a factor of three between runs and says nothing.

| Load | Format 1, µs | Format 2, µs |
|---|---|---|
| `COPY` of 1,000 rows, 16 sessions | 4.47, 3.98, 3.57, 3.23, 3.93 | 4.48, 3.80, 3.47, 3.37, 3.75 |
| One row per transaction, 128 sessions | 190, 207, 159, 182, 182 | 115, 165, 168, 182, 206 |
| The same, an earlier series at a load average of 27 to 85 | 181, 114, 106, 98, 88 | 142, 112, 142, 102, 136 |

The two series for single rows disagree in sign, so a difference of a few percent would not show.

## Definitions that cannot be loaded

One unknown function signature in a snapshot stopped every coordinator, and so nobody could drop the view. A placeholder
for unknown functions alone would have missed plan nodes and time zones. A `deserialize_with` fallback on the plan needs a
self-describing format, and the same types cross the wire as `postcard`. So only after a failure, the value is decoded as a
tree, and the smallest part that does not load becomes an expression that raises 0A000. The next snapshot stores that
expression: going back to another build does not repair the view, but its text is kept.

## What the fixture found

The first run of the new fixture failed on the backup: a view with `'ports'::regclass` listed the columns of another table.
See [restore.md](restore.md).
