# Large transactions beside small ones

Three limits turned a read set into a read of the whole partition: 100,000 keys, 64 filters, and 50,000 rows once the since had passed the
snapshot. A join by a secondary index had no filter at all. Such a transaction never committed beside another writer.

| Problem | Options | Choice |
|---|---|---|
| Many keys | A range or a Bloom filter is smaller, but conflicts falsely with random keys. | Exact keys up to 256 MiB. The leader looks up only those that are in the changelog. |
| Many filters | The fan-out's predicate index uses one column, so `tenant = 1 AND code = $1` could select the wrong one. | A hash index on all columns that a filter fixes |
| An old snapshot | Holding the changelog would let an open transaction keep every update. | Read the filters' index keys at the snapshot and now, and compare. |
| Each lookup visited all own writes | | An index of own rows for each list of columns that is read |

These are single runs on a busy machine, on a million rows with four secondary indexes, beside 14 inserts per second of other keys.

| Transaction | Tidemark | PostgreSQL 15 |
|---|---|---|
| 70 updates by an index | 0.12 s | 0.07 s |
| 4,000 | 1.2 s | 0.29 s |
| 16,000 | 5.9 s | 0.88 s |
| `COPY` of 300,000 rows | 0.71 s | 0.88 s |
| `COPY` of 1,200,000 rows | 1.1 s | 3.9 s |

## True conflicts

An `UPDATE` of 100,000 rows beside three sessions that update some of them failed after 60 s on a4d2dbe. Exact read sets cannot help it.

| Option | Result |
|---|---|
| Row locks | Every statement would need a round trip to the leader, and deadlocks would need detection across logs. |
| A prepare without writes | It is durable, which nothing needs, and it fails the other transactions instead of delaying them. |
| A reservation in the leader's memory | Validation stays as it is, so a lost reservation costs only an attempt. Chosen. |

The first design let all writes wait. But a transaction that waits in one log stays prepared in another, and there fails the holder. So a prepare is
aborted instead, and its client retries it.

Only autocommit statements reserve, because a block would hold its reservation while its client thinks. Statements of a few keys do not either:
reserving adds a round trip during which nobody writes the row. The throughput of many clients on one row is therefore unchanged.
Blocks that their clients retry [reserve too](../bugs/K26-statements-never-commit.md) by now.
