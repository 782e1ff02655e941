# The operations mix

## Problem

Each view of `--mix rollups` has at most 5,000 rows and filters out 94 % of its feed, so all 450 fit into every frontend's
cache. A design for serving could win that benchmark and fail on a view with a row per shipment. The new mix had to leave the
old one unchanged, and the verifier had to recompute all of it.

## Decisions

The alternatives were rejected by argument. None was built or measured.

| Question | Chosen | Rejected |
|---|---|---|
| Where do rows get a time, if changes are a function of the seed? | The scheduled time of the batch. Each run stores its start and rate per writer in `feed_schedules`, so a later run derives the times of earlier rows. | The clock at sending: a number per batch would have to outlive the run. A default of `now()`: the verifier would trust the server. One epoch per installation: a second run, or another rate, would write rows that have already expired. |
| How does a list get 10 to 200 rows per key? | Three further key columns with 0.6 to 3 times the mean probability, and a depot range that gives a mean of 50 rows | The Zipf keys: the first customer has 5,000 times the rows of the last. A top-200 on them: every list would be a top-k, the customers' over a whole feed. |
| How does one joined `SELECT` include a list? | `string_agg` over the `ORDER BY ... LIMIT 50` subquery | A join, which repeats up to 60 columns 50 times |
| What is not prepared? | All statements of one transaction in five, with literal keys, as the unnamed statement | A draw per statement: a client prepares all or none. Simple queries: each ends the pipeline. |
| How are views of a million rows verified? | A looked-up row is computed on demand, and the whole view only for an analyst's sample. | Eight maps of up to a million rows per sampled timestamp |
| How do records stay compatible? | A second section only for the new mix. The shipment is in the high bits of the key's varint. | A version field, which `a4d2dbe` cannot read |

`the_rollups_mix_is_unchanged` compares digests of the tables, changes, views and joined dashboards with those that the source
of `a4d2dbe` gives. Each driver also ran on the other's installation, and each `bench report` verified the other's record.

## Measurements

`host` with default server flags on 32-core AMD EPYC VMs, with the driver of `bf941ea` throughout. A variant of
`benchmarks/sweep.py` also sampled the CPU time of each thread, `tidemark.frontiers` and the cache's counters. The fan-out is 16.5,
against 6.4 for the rollups. No request failed and no recomputed answer was wrong in any run below. Latencies are in milliseconds.

### The rate that `a4d2dbe` sustains

One cluster, and 16 s per rate with one burst. The host wait was 20 s for all five runs together.

| Changes/s | Dashboard p50, p99 | Single view p99 | Write p99 | Cores of view threads | Cache misses |
|--:|---|--:|--:|--:|--:|
| 25,000 | 1.6, 5.6 | 3.9 | 28 | 1.0 | 16 %, from a cold cache |
| 50,000 | 1.7, 5.4 | 3.6 | 30 | 1.9 | 11 % |
| 100,000 | 1.8, 5.7 | 3.9 | 33 | 3.4 | 12 % |
| 150,000 | 1.9, 8.4 | 5.2 | 50 | 4.9 | 13 % |
| 200,000 | 2.4, 68 | 37 | 230 | 6.2 | 18 % |

### The profile's 200,000 changes/s

Another VM, with the two servers alternating. Each run has a new cluster, 20 s of warm-up and 60 s of measurement. **The host
was contended, and less so with each run, which favours `bf941ea` in every pair.** Only the third pair resembles an idle machine.

| | `a4d2dbe` | `bf941ea` |
|---|---|---|
| Host wait in s, with the installation and the next table's runs | 628, 353, 72 | 439, 273, 9 |
| Achieved changes/s | 198,975; 200,017; 200,008 | 202,542; 199,983; 200,033 |
| Dashboard p50 | 71, 4.5, 2.7 | 9.5, 4.5, 2.4 |
| Dashboard p99 | 249, 68, 67 | 68, 28, 11.3 |
| Dashboard p99.9 | 317, 122, 138 | 116, 80, 24 |
| Single view p99 | 175, 41, 32 | 59, 22, 8.1 |
| Round-trip statement p99 | 106, 12.6, 8.2 | 24, 9.1, 3.8 |
| Write to acknowledgment p99 | 6,554; 358; 268 | 737, 424, 139 |
| Write to progress row p99 | 6,554; 360; 281 | 741, 428, 143 |
| `SELECT 1` p99 | 59, 15, 9.6 | 23, 11.3, 4.3 |
| Driver's own delay p99 | 6.4, 2.2, 1.6 | 3.0, 2.1, 1.4 |
| Cache misses | 29, 11, 11 % | 10, 10, 10 % |
| Cores of compute, frontends, ingest, coordinators and driver, third run | 9.5, 7.3, 2.7, 1.0, 1.9 | 9.3, 7.7, 2.6, 1.0, 1.9 |
| GiB of compute, frontends and ingest, third run | 10.0, 1.5, 10.6 | 10.0, 1.7, 10.6 |

### Above the profile

One run of 16 s each, after the second and the third pair.

| Offered changes/s | `a4d2dbe`: achieved | Dashboard p50, p99 | Write p50 | `bf941ea`: achieved | Dashboard p50, p99 | Write p50 |
|--:|--:|---|--:|--:|---|--:|
| 300,000 | 293,375 | 38, 198 | 541 | 303,969 | 7.4, 44 | 106 |
| 400,000 | 366,094 | 27, 163 | 1,106 | 367,000 | 4.9, 45 | 1,548 |

## Bottleneck

- **The tail comes from the burst.** In its third run, the median dashboard of `a4d2dbe` takes 2 to 3 ms in ordinary seconds, and 14, 54
  and 16 ms in the three with twice the rate. A burst offers 381,000 changes/s, and both servers saturate at about 367,000. Writes then
  queue, and the most lagging views of `a4d2dbe` are mostly those that read other views, by 30 to 120 ms. On `bf941ea` the median of
  a burst is 4 to 5 ms, and no sample showed a lag above 10 ms.
- **View maintenance is the cost that grows**, by about 30 µs per change: 6.2 of the 22 busy cores at 200,000 changes/s. At saturation
  the processes use 24 to 25 of the 32 cores. No view thread averaged more than 0.2 cores over 4 s, but views move between threads, so
  that does not exclude one slow view. Whether CPU time or the 48 writers' latency sets the limit of 367,000 was not isolated.
- **A tenth of the lookups miss the cache at every rate.** At low rates the dashboard p99 is 5.5 ms, against the 2.6 ms that the rollups
  have at the full rate. The shipment views are presumably too large for the cache, so that every second dashboard waits for
  compute workers. Misses were not counted by view.

## Wrong guesses

- The expectation was that unpartitioned whole-feed views would limit `a4d2dbe` to a fraction of the profile's rate. It sustains all of it,
  and the limit is between 200,000 and 300,000. The dashboard target holds up to about 150,000.
- A trial on a machine with a load average above 100 gave the servers 2 cores and said nothing about rates.
