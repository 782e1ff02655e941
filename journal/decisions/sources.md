# Sources

## Problem

Data came in only through home-made loaders, and one of those rounded values silently after an upstream column was widened. PostgreSQL has about twenty
ways to change rows, or to skip changes, without telling a subscriber.

## The offset protocol

The proposal was a new record type with `(source, shard, epoch, from, to)`, checked when a cut is applied, with the coordinator as the decider for several logs.

| Option | Gain | Cost |
|---|---|---|
| That record | Several batches in flight | Offsets and epochs in the log state, the coordinator's state, checkpoints and backups |
| **A progress table that each batch reads and writes** | No new durable state. The existing validation is the single decider, for one log or many. Backups have the offset | One batch in flight |

One batch in flight is 1 MiB per commit and publication, about 50 MB/s at 20 ms, which is above what one `walsender` decodes. Kafka's partitions can have a row and a
committer each; the read must then be of that key, not of the partition.

The committer waits for the publication before the next batch, not only before it confirms. The validation compares timestamps, so a batch on top of a cut
that is later rolled back would pass it and leave a gap.

A snapshot is one staged transaction instead of a series of committed chunks with `(epoch, chunk count)`. An interrupted one then leaves no rows to delete, and a later one is
a difference at one timestamp without further code. It costs the frontend disk space for the whole snapshot.

## Changes that need the old row

| Option | Verdict |
|---|---|
| The source reads its tables | A round trip per key update, and an index of its own uncommitted writes, which can be larger than memory |
| Require `REPLICA IDENTITY FULL` | Doubles the upstream's log, and still needs a count of equal rows |
| **The log resolves them** | `MOVE`, `ADD_COPY`, `REMOVE_COPY` and `CLEAR`, in 110 lines. Other writes pay one comparison per row |

## Silent changes

One rule covers them all: the source stores a description of each table, and any difference that is not known to be harmless takes a new snapshot of that table.
`VACUUM FULL` therefore costs a snapshot, because the catalog cannot tell it from `SET UNLOGGED` and back. A streamed `TRUNCATE` does not, if the table's row in `pg_class`
is from that transaction, that transaction has altered no column, and the table cannot become unlogged. Dropping `NOT NULL` needs no detection, because only key columns have it here.

## The client library

`tokio-postgres` has no replication mode. `pgwire-replication` refuses `verify-full` to an address and decodes no rows; `pg_walstream` needs `aws-lc-sys`. Either would
come on top of `tokio-postgres` and a TLS adapter for the snapshot. One small client on `postgres-protocol` serves all three uses with the same settings.

## Wrong guesses

- "One slot name per source." A frontend that was paused before its first snapshot would wake up and drop its successor's slot. The name has the epoch now.
- "A source whose progress table is missing was dropped." During a restore the tables come later, so every restored source vanished.
- "The transaction that truncated a table explains its new file." It can also rewrite the table, or load it while it is unlogged. A second tester found that, and that
  `ALTER TYPE ... DROP ATTRIBUTE` changes the text of stored rows, as does the rename of an object that a `regclass` value names.
- "A greater scale is a wider type." The stored rows of earlier times keep their scale, so the column becomes a plain `numeric`.

## Next steps

1. Run `benchmarks/postgres_source.py` and `benchmarks/large_copy.py` with a release build on an idle machine, the second with 10 GB.
   The [figures so far](../../docs/benchmarks.md#sources-and-large-transactions) are from a debug build. Beside `pgbench` they miss the target of 100 ms at p99, and
   `pg_recvlogical` always runs first, which may favour the source.
2. Kafka: add a variant of `Upstream` and a connector that fills the `BatchQueue`. Connections then need an enum.
3. TTL.
4. Hydrate the views of a widened column before the commit, as `ALTER TABLE` does. Their reads now wait instead.
5. Stream `UPDATE`, `ON CONFLICT`, and a second large `INSERT` of one transaction. They must still fit in memory.
6. The simulator would not notice an offset that is confirmed before its commit, because the counter forgets nothing. It needs a simulated upstream with state.
