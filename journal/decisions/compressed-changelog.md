# A compressed changelog

## The problem

`host --mix operations` takes 18 GiB against a goal of 10. The plan was to stop storing keyed views twice. `tidemark.memory` after 60 s of a quarter of that load, in MB:

| | Rows | History | Operators' state |
|---|--:|--:|--:|
| Compute workers | 229 | 430 | 1,437 |
| Ingest workers | 415 | 1,072 | |
| Frontends' caches | 371 | 11 | |

**Wrong guess.** All stored rows of views are 5 % of the total. History is a third: a subscriber may resume for 60 s, also after its view's rebuild, so each replica of each input keeps a minute of changes.
Nearly none of them is ever read.

## Options

Sizes and speeds are of 30 MB of that load's changes, in blocks of 64 KiB, with the C libraries.

| Option | Tables | Views | Cost |
|---|--:|--:|---|
| **LZ4** | 0.57 | 0.72 | 440 to 510 MB/s |
| Zstandard, level 1 | 0.44 | 0.55 | 240 to 310 MB/s. CPU time is further from its goal than memory |
| Column chunks | 0.66 to 0.99 in `columnar-batches.md` | | Two conversions |
| Spill after a few seconds | 0 | 0 | About 70 MB/s more on the disks whose fsyncs writes wait for. Not built |

The maintenance round compresses runs of 64 KiB that are older than 4 s, if a hold keeps more than 15 s. One block also replaces the allocations of up to hundreds of small batches.
Batches with errors, batches above 1 MiB and restored history stay plain. The history budget counts the original size, because a spill and an archive write that much.

## Measurements

150 views, 150 subscribers, 400,000 rows and 30,000 changes/s, after 63 s, on 4 cores of a busy VM. One run each.

| Anonymous resident MiB | Before | After | Cores in LZ4 |
|---|--:|--:|--:|
| 4 ingest workers | 1,158 | 886 | 0.019 |
| 4 compute workers | 647 | 645 | 0.005 |

At 200,000 changes/s that extrapolates to 1.8 GiB for 0.16 cores. The compute workers were expected to save about 50 MiB and did not. The cause is not isolated.
A lookup at such an old time decompresses each block that has its key, so it leaves the network thread.

## Next steps

Half of a table's changelog is retractions, which repeat earlier insertions. Keeping only the retracted rows would halve it, and make a stream's replay run backwards from the current rows.
Operators' state is the other third of the memory.
