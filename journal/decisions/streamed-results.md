# Results that are computed while they are sent

## Problem

A result was buffered whole on the worker and on the frontend. An export of 30 million rows failed with 53200, an unfetched cursor kept all its rows, and a cursor's first rows took
204 times as long as in PostgreSQL. A join with an unordered `LIMIT` took 1,071 times as long.

## Decision

**The executor stays as it is, and runs once per chunk of one scan.** A program in which that scan reaches the output only as the source of pipelines is linear in it. Lookups that depend on
the chunk are then restricted to its keys by the existing lowering. Other slots are computed once, which matters for volatile functions and for aggregates on workers. A chunk is at least as
large as those slots, so hashing them again is amortized.

**A query first runs whole with a small limit.** There are no statistics to choose by, and dashboards must keep their batches, prefetches and hedges. A pipeline whose batch runs out of memory
already ran again one query at a time. The attempt wastes at most 4 MiB per partition.

**The scan is a paused job on the worker**, which sends a page per request.

| Option | Why not |
|---|---|
| Pages by primary key, without state on the worker | An export would build an ordered index on every replica, and keyless views have none. |
| Pages by hash range | One full scan per page. |
| The snapshot of an update stream | It holds an admission while it waits for credit, so an idle cursor would block hydration. It has no ranges or order. |
| Spilling the whole result to the frontend's disk | Frontends have no disk budget, and the first row would be as late as before. |

**Failover repeats the scan and omits the rows that were sent.** Replicas and generations order their rows differently, so no position carries over. A query used to survive a worker's failure at
any size up to 1 GiB, and should not lose that at 4 MiB. The scan keeps 24 bytes per row for its first million rows, and fails with 40001 after that. An ordered scan could resume at its last key instead; that is not built.

## Measurements

2 million rows of about 100 bytes in three partitions. A debug build on a busy machine, one run each, with `--max-buffered-result-bytes` raised for the first column.

| | Buffered | Streamed |
|---|--:|--:|
| Peak memory of the frontend, 37 MiB when idle | 597 MiB | 87 MiB |
| `DECLARE` with `ORDER BY` on an index, and `FETCH 100` | 10.5 s | 15 ms |
| A join with `LIMIT 10` | 2.3 s | 0.29 s |
| `COPY TO` | 3.7 s | 5.4 s |

The export is slower because partitions are read in turn and each row is hashed. The join's time was that of the attempt to run it whole, so a query whose `LIMIT` does not reach its scan now makes that attempt with 64 KiB.

## What failed

The first version cut the merged rows of an ordered scan into chunks by size. Rows that tied in the index's column then fell into two chunks, and `ORDER BY due, id` had 82 of 20,000 rows out of order. A chunk now ends after its ties.

A prefetch answered only a peek that was equal in all fields. The attempt's smaller memory limit therefore made every batch with a streamable query take a second round trip. The comparison now ignores that limit.

A scan of a time that the indexes lack copies the changed rows, and all rows if it is ordered. Idle cursors kept these copies without a limit. The paused scans of a frontend now share 1 GiB on each worker.

## Next steps

- Sorts, aggregates and `UNION ALL` run whole. So do queries after a write of their transaction, which would need a frozen copy of its writes.
- `INSERT ... SELECT` and `CREATE TABLE AS` could read a `QueryStream`.
