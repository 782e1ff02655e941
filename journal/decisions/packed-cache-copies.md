# Cached copies in packed hash buckets

## Problem

The caches took 2.3 of the frontends' 7.2 cores in `host --mix operations`. A frontend applies about 3.4 million diffs/s there, at 320 ns each, for 44,000 lookups/s.
A copy was a `Partition`, whose slots, changelog and garbage collection serve streams, scans and holds that no copy has. A lookup by an index needed an ordered one, a
quarter of the cache's time. Applying a cut also took long enough that 1.4 to 3.6 % of lookups found their copy behind, and went to the workers.

## Options

| Option | Estimate or result |
|---|---|
| Cache only the keys that are read | Not built. Those keys have most of the changes, and every other key would cost a round trip, which sets the p99. |
| Keep `Partition`, and apply consolidated changes every 100 ms | Not built. Estimated at 1.5 times, because lists and shipments hardly consolidate. |
| A redo log with hash chains in front of a single-version table | Not built. A cut would be cheapest, but the total is estimated as equal, and each lookup of a hot key walks 100 ms of diffs. |
| **Rows inline in buckets of two cache lines, and a log of diffs chained by bucket** | Built. One miss per change or lookup, and compaction drops a prefix of one buffer. |

Linear hashing avoids a pause for growth. The table grows by the bytes that its buckets would hold inline, so narrow rows, wide rows and lists need no tuning. A copy may refuse
any read, so a key with too many rows is only counted, and needs no second structure. Each index holds all rows, which costs memory if a collection is read by several.

## Measurements

Two frontends, one of each build, followed one cluster at the same time. Four cores of a machine with a load average of 70 to 130, without LTO, one run of 9 s each.
The cluster was overloaded in the first two rows, which explains their low hit rates.

| Changes/s | Cache cores before | After | Hits before | After |
|--:|--:|--:|--:|--:|
| 30,000 | 0.199 | 0.150 | 20 % | 45 % |
| 10,000 | 0.225 | 0.126, under `perf` | 43 % | 72 % |
| 400 | 0.106 | 0.112, under `perf` | 94 % | 94 % |

**Waiting for a copy that is just behind**, for up to 3 ms, replaces the round trip. At 4,000 changes/s it took the reads with a prefetch from 280 to 134 in one frontend and 318 in
another, and misses from 20 % to 19 %. So it has no measured gain: on that machine a thread waited for a core for far longer than 3 ms. It needs a run on an idle one.

## Wrong guess

I had estimated 55 ns per diff. Two thirds of `append` are stalls on its prefetch instructions, which I attribute to page walks. A loop of prefetched random writes took
62 to 66 ns each with small pages and 27 with huge ones, so frontends should promote their heaps, as they now do. The table above is from before that.

## Next steps

- About half of the cache's time is now per stream and cut, near 4 µs: the consumer, its merger, the boxed handler and the decoded message are separate allocations.
- `supervise_streams` and the controller's rounds are 7 to 9 % of it.
