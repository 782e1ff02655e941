# Packed rows, and versions that scans skip

## Problem

A row of 64 bytes took 201: an entry of 80 bytes with a copy of the key, an allocation for the row, and a bucket. Pages of entries were never
freed, and a scan visited every slot that had ever been used. Deleted rows that a snapshot held stayed in the ordered indexes, where each cost
a current read a search for its version. All rows of a key shared one probe sequence, so an insertion was linear in their number.

## Options

Those without a figure in the next section were rejected by arithmetic.

| Question | Chosen | Rejected |
|---|---|---|
| Where rows live | Cells in size classes. The hash index points at the cell, and a table of slots gives scans a position that survives moves. | Pages in hash order: scans lose the insertion order. Slotted pages of varying size: the allocator rounds them by up to 25 %, all alike when rows are alike. |
| The primary index | Groups of twelve one-byte tags and addresses, 6.4 to 9.6 bytes per row, rebuilt from the cells in steps | Buckets with 32 bits of hash: a cheaper resize, but 10 to 12.5 bytes. |
| A version's time | A sequence number of 48 bits, which is also the link to the previous version | A timestamp beside the link: 10 bytes more. |
| Many rows per key | The first is hashed by its key. The others are hashed whole, and listed in a tree by key and slot. | A set per key: large for keys with few rows, and it cannot skip deleted ones. |
| Old index items | One B+ tree whose branches know the latest end below them | A second tree for ended items: a strict read is a few cuts old, so it would always need both. |
| Pinned versions | One append-only segment per snapshot | A buffer per slot, as before: it cannot say what one snapshot keeps, and frees in small pieces. |

## Measurements

`cargo run --release -p tidemark-store --example store_benchmark` on an idle 32-core AMD EPYC VM, at a95c95a and 123cc70. CPU time in ns,
the range of three alternating runs. Both have the accounting allocator.

| | Before | After |
|---|--:|--:|
| Bytes per row of 64, per item of an ordered index | 201, 89 | 91, 22 |
| Load | 172 to 257 | 207 to 278 |
| Change of a table | 218 to 302 | 203 to 219 |
| Its compaction | 47 to 56 | 30 to 31 |
| The same with 400 snapshots | 249 to 277 | 150 to 177 |
| Change of a small, cold view | 232 to 256 | 118 to 165 |
| Lookup in a table | 539 to 659 | 375 to 431 |
| Lookup in a view | 404 to 529 | 357 to 467 |
| Scan, per row | 31 to 45 | 39 to 45 |
| Scan at the oldest of 400 snapshots | 297 to 342 | 522 to 618 |
| First row of a queue with 49 held turnovers | 27 to 29 ms | 2 to 6 µs |
| Insertion under a unique key, under one with a million rows | not run | 198 to 222, 370 to 452 |

Loading is slower because a resize hashes the keys again. A scan at an old snapshot is slower because it probes two or three segments per
changed row. Both were accepted: the first happens once, and the second is what a leak pays for itself.

The main job did not change. `tidemark demo --profile host --warmup-seconds 10 --seconds 40`, three alternating runs, compared the parent of
123cc70 on plain mimalloc with 123cc70 plus the readers' links and the release of partial huge pages:

| | Before | After |
|---|--:|--:|
| Dashboard p50, ms | 0.71, 0.72, 0.74 | 0.73, 0.75, 0.78 |
| Dashboard p99, ms | 2.67, 2.08, 2.17 | 2.04, 2.10, 2.25 |
| CPU seconds of the machine | 1,035, 949, 985 | 977, 992, 1,030 |
| Resident MiB of the ingest workers | 7,972 to 8,038 | 6,783 to 6,832 |
| Resident MiB of the frontends | 832 to 869 | 603 to 645 |

## Wrong guesses

- "Two misses instead of three make writes faster." The first version was 15 to 20 % slower on tables. Rows change their length, so many
  updates move to another class. An array of classes instead of a tree, replacing the address in its group, SSE2 for the tags, and a prefetch
  without a loop turned that around. They were measured only together.
- "A strict read is a few versions old." While writes were 300 ms ahead of the published time, walking chains took 20 % of a serving worker.
  Skip pointers would cost every write. Readers now link the records that they pass and leave the one that they found. Four versions of a
  hot key from 40 cuts ago went from 16.2 to 16.6 µs to 4.9 to 5.8 µs, with cold caches on a busy machine.
- A page of the undo log kept its expired records. With large rows that was most of a small copy's memory, which the estimate had hidden.
