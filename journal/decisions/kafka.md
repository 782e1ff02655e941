# Kafka sources

## Problem

Events came in only through home-made loaders. A consumer with default settings skips offsets that retention has deleted, continues in a topic that was created
again, misses tombstones that compaction has removed, and checks no checksum. Growing a topic from 4 to 6 partitions moves 58 of 100 keys.

## The order of partitions

| Option | Verdict |
|---|---|
| A committer and a progress row per partition | Scales over frontends, but the last record of a moved key would depend on which partition is faster |
| A timestamp per key, compared at each upsert | Needs a hidden column, and tombstones that never expire |
| Merge by timestamp; a partition without a record must be at its latest watermark | With many slow partitions, one of them always has a record in flight |
| **The same, against the watermarks of the record's own round** | No state per key. One status request per round, which the checks of the topic's identifier need anyway |

The watermarks are high watermarks, not last stable offsets: a committed plain record can follow an open transaction.

## Tombstones

"Stop a source that lags longer than `delete.retention.ms`" would stop every source of an idle topic after a long outage, and every restored one. A removed tombstone
leaves an offset without a record, so the source stops only if it also passes such a gap. Transaction markers are gaps too, which errs towards stopping.

## Debezium's key updates

An update of the key is a delete and an insert in any two partitions, usually in one millisecond, and the insert omits TOAST values. Moving the row at whichever comes
first, by the headers `__debezium.newkey` and `__debezium.oldkey`, revives a deleted row when one transaction swaps keys, even in tables without TOAST values.
So the row is stored with NULL and the record is listed with the remedy.

## The library

`rdkafka` links the system's OpenSSL, because a vendored one costs most of 930 CPU-seconds in each of the five build directories of CI. Its safe interface drops
three things: the topic's identifier, the offset of an end-of-partition event, and the error of one resource in `DescribeConfigs`.

Tansu 0.6 has no transactions, and could not delete a topic with records. The scripted broker costs 300 lines and runs in `cargo test`, but it has only one reading of the protocol, checked by librdkafka's acceptance.

## Wrong guesses

- "The position reaches the high watermark." librdkafka passes a batch that compaction has emptied without telling the application.
- "`DescribeTopics` works on any broker." It waits for the controller, which librdkafka's mock cluster does not name.

## Next steps

1. Run the tests against Apache Kafka, with a change of leaders.
2. Store the leader epoch with each offset, so that a truncation during a restart is noticed.
3. A remedy for lost offsets that keeps the rows of an `ENVELOPE NONE` table.
