# Tables on disk

## Problem

Ninety days of scans needed about 150 GB of memory on each of three replicas. A restart loaded every row first, so writes returned after 2, 6 and 19 s
with 1, 10 and 30 M rows. Each checkpoint rewrote all tables of its log, which was affordable only because the log could grow by as much in between.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The engine | Own sorted files behind two small traits | `fjall`, `lsm-tree` and RocksDB cannot run on the simulated disk, and `redb` wrote 36 times as much per update in an earlier experiment. |
| Versions in files | None. Rows leave memory only once no readable time precedes their flush | Timestamps in files would free a snapshot's rows too, but holds would then reach into merges, and every reader would need two kinds of visibility. |
| How a scan survives evictions | It keeps one base, and splits the rows at that horizon | A merge in key order needs an ordered index on every table in memory, which costs 2 µs per change against 0.2. A scan of the newest files would need the end of each pinned version, which is not stored. |
| What a flush writes | The versions whose sequence number follows the last flush | A set of changed keys costs each write a second hash probe. The price is a sweep of the slots in memory per checkpoint. |
| Deletions before their flush | A tree of keys, filled when the slot is removed | Keeping the slots counts as history, and would revoke holds that are not the cause. |
| Indexes | One file per run, without tombstones, rebuilt by an external sort after each merge | Exact tombstones need the old row of every change at the flush. Rebuilding is also `CREATE INDEX`, so there is one mechanism. Rows in the index would double the disk per index. |
| Filters and block indexes | Read from the page cache, 2 KiB per run and lookup | Resident ones take 1.7 bytes per row. A billion rows would not fit 1 GiB, and a start would have to read them. |
| Compaction | By size, with one file per run | Levels bound each step and its disk space, but with an index file per data file an index lookup would read all of them. |
| Small tables | Still inside the checkpoint | A file each costs an fsync and a descriptor per table. That reader had to stay for old formats anyway, so there is no migration step to interrupt. |
| Copies for peers | Files keep their identifiers, and are skipped if present | With a checkpoint every 64 MiB, the log is purged during any long download, and full copies would repeat for ever. |
| A failed read | The partition ignores writes, and the replica checks that before each advance and each append | A `Result` through all of validation and application. |
| A snapshot that keeps new rows in memory | It is revoked before writers wait | Otherwise one leaked transaction stops all insertions. |

A start no longer reads the files, so damage could stay unnoticed until a second replica had some. Hence the scrub, which I had first left out.

## Measurements

`benchmarks/cold_table.py --memory-mib 256 --ingest-workers 1`, one run each, with the whole cluster on four cores of a machine at a load average of 40 to 100.

| Rows, build | Load | Ingest CPU | Peak resident | Files | Update by the index after a kill | Scan | View |
|---|--:|--:|--:|--:|--:|--:|--:|
| 3 M, dev | 22 s | 32 s | 216 MiB | 199 MiB | 1.2 s | 0.9 s | 1.2 s |
| 6 M, release | 45 s | | 239 MiB | 404 MiB | | | |
| 10 M, release | 79 s | 79 s | 253 MiB | 713 MiB | 1.5 s | 2.9 s | 4.0 s |

No statement was refused. The peak rises with the size, and I did not find out why; after the restart it was 174 MiB. The load's 8 µs per row were not profiled.

For tables that fit, there is only a profile and no comparison with the previous build. With 3 M rows and 68,000 changes/s, flushes took about 5.5 % of the samples of
the one ingest worker, which used 0.37 of the servers' 1.7 cores. Three quarters of that is LZ4. The checkpoints that they replace were not free either.

## Wrong guesses

- "Outdated index items cost little, because merges remove them." A TTL always reads from the start of its index, so each slice would have read all expired
  items again. Each file now remembers below which key nothing is visible, from which horizon on. Remembering it per base would have missed the deletions since the last flush.
- "A margin of three steps is enough for writers." It made three steps the largest transaction of every worker with a large table. A write that waits now counts as used memory.

## Next steps

- Archives, spills and backups still have their own files. Snapshots of archives as runs would fix their lookups; they need multiplicities and keys that are not unique.
- A cut's cold rows are read when it is applied, one at a time. Reading them while the entry is replicated would take the disk off the path of acknowledgments.
- Reads do not bring rows back into memory, so a row that is often read and never written stays cold.
- The commit of a stage must fit in memory, and deleting all rows of a table loads them.
- A merge of all runs needs disk space for its whole output.
