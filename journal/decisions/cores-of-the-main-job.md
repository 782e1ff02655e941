# The cores of the main job

## Problem

`host --mix operations` uses 20.0 server cores at `271d3b53` and 20.4 at `a32ec70`, against a target of 10. Columnar operators, sleeping idle views and a cheaper read path lie between the two.

**This entry attributes the cores to threads. It has no symbol profile of the compute workers, and none that compares the two commits**, because four of six `perf` recordings failed.

## Method

`tidemark demo --profile host --mix operations --seconds 20`, in three alternating runs of each release build on an otherwise idle 32-core AMD EPYC VM. The demo reported 20.4, 20.5 and 20.1 server
cores at `a32ec70`, and 19.6, 19.6 and 19.4 at `271d3b53`.

The table covers 15 s of the first pair, including the 1 s write burst. Cores and context switches (timeslices) are from `/proc/PID/task/TID/schedstat`, and kernel time is from `stat`. The host wait was 25 s for
`a32ec70` and 12 s for `271d3b53`. A role varies by up to 0.4 cores between runs, so only the total's difference is established.

## Threads

Each cell is `a32ec70` → `271d3b53`. Cores include kernel time. The work of a thread is taken from the source, not from samples.

| Role and thread | Work | Cores | Kernel cores | 1,000 context switches/s |
|---|---|---|---|---|
| **12 compute workers** | | **8.40 → 8.05** | 1.99 → 1.94 | 44.7 → 46.6 |
| `pool` | Dataflows, stores, fan-out | 5.55 → 5.09 | 1.03 → 0.92 | 20.8 → 21.4 |
| `compute` | Network, short peeks | 1.81 → 1.82 | 0.92 → 0.85 | 21.7 → 22.1 |
| `pool-background` | Long scans, such as the analysts' | 1.03 → 1.04 | 0.04 → 0.06 | 2.2 → 2.9 |
| `huge-pages` | Promotion | none → 0.11 | none → 0.10 | none → 0.1 |
| **2 frontends** | | **7.66 → 7.22** | 2.09 → 2.03 | 34.4 → 35.6 |
| `session` | Reads and their oracle rounds | 3.21 → 2.87 | 1.05 → 1.07 | 14.0 → 15.5 |
| `read`, then `cache` + `read` | Changes of cached partitions, replies | 2.39 → 2.17 + 0.14 | 0.28 → 0.28 | 6.0 → 7.6 |
| `pool-background` | Subscriptions, large queries | 1.21 → 1.12 | 0.44 → 0.39 | 6.0 → 4.0 |
| `frontend` | Other connections | 0.41 → 0.50 | 0.21 → 0.20 | 5.7 → 6.1 |
| `pool` | Writes | 0.44 → 0.43 | 0.10 → 0.09 | 2.6 → 2.5 |
| **4 ingest workers** | | **2.99 → 2.91** | 1.48 → 1.17 | 23.2 → 24.2 |
| `pool` | Stores, fan-out | 1.52 → 1.50 | 0.50 → 0.28 | 4.2 → 4.4 |
| `raft` and `wal` | The log | 0.99 → 0.87 | 0.66 → 0.54 | 10.0 → 10.3 |
| `ingest` | Network | 0.46 → 0.50 | 0.31 → 0.33 | 8.5 → 8.9 |
| **3 coordinators** | | **1.22 → 1.33** | 0.84 → 0.88 | 13.6 → 14.2 |
| `coordinator` | Oracle rounds, cuts | 1.00 → 1.11 | 0.72 → 0.77 | 10.9 → 11.4 |
| `raft` and `wal` | The log | 0.23 → 0.21 | 0.11 → 0.11 | 2.6 → 2.8 |
| **All** | | **20.3 → 19.5** | **6.4 → 6.0** | **116 → 121** |

## Symbols

`perf record -g -e cpu-clock -F 250 -p PIDS`, in cores of self time. Kernel samples are grouped by system call.

| Profile | Kernel | User space |
|---|---|---|
| Frontends, `a32ec70`, 15 s | `sendto` 1.07, `epoll_wait` 0.39, `futex` 0.35, `recvfrom` 0.20 | `store` at least 1.27 (`partition` 0.43, of which `append` 0.36; `table` 0.34; `item_tree` 0.32), the allocator at least 0.38, `query::executor` 0.24, `frontend::session` 0.23, `frontend::copy` 0.20 |
| Ingest workers, `271d3b53`, 4 s without a burst | `sendto` 0.21, `futex` 0.15, `fdatasync` 0.12, `epoll_wait` 0.09, page faults 0.09 | `dataplane::stream` 0.21, `store` at least 0.19, LZ4 compression 0.16, `ingest::tables` 0.08 |

The other four recordings were empty, and three showed `Ignored open failure for pid`. The likely cause is a pool thread that exits while `perf` attaches. Next time, start the demo under `perf record --delay`, so that threads inherit the event.

## Why the three optimizations saved little

- **Columnar operators.** The compute pool's user time fell from 4.52 to 4.16 cores. [The operators' benchmark](columnar-operators.md), 15.6 → 8.7 µs per change on a busy machine, predicts 3.1 → 1.7. Either the operators are a
  smaller share of the pool, or the server's batches are smaller, or other work grew. Even at 1.7 cores, they leave 2.4 cores of that user time unattributed.
- **Sleeping views.** The compute workers' network threads and context switches did not fall. A stream gets [about twenty rows per cut](batched-ordered-indexes.md), so few views can be idle for eight cuts.
- **The read path.** The session threads' user time fell by 16 %, from 2.15 to 1.80 cores, close to [its benchmark](cost-per-read.md). That was only a ninth of all cores, and their kernel time is unchanged.

The kernel still takes 31 %, and the system has 1,200 context switches per 10 ms.

## The three changes that would save the most

None is built. The affected cores are measured, and the savings are estimates.

| Change | Affected cores | Estimated saving | Cost, and the first experiment |
|---|---|---|---|
| 1. Halve the messages and wake-ups of cuts: longer cuts under load, no socket for a stream within one worker, and dependent views on their inputs' workers | 4.9: the threads `compute`, `ingest` and `frontend` 2.8, the compute pool's kernel time 0.9, the frontends' background pool 1.1 | 1 to 2, since part of this is per row or per write | Longer cuts delay acknowledgments, which already miss their target. Run with a `--tick` of 20 ms. |
| 2. In a frontend's copy of a large view, maintain only the keys that are read | 2.2 on `cache`, which is 270 µs per read transaction and is repeated in each frontend | 1 to 1.5, if shipment views and lists dominate it | A miss needs a peek, which raises the p99. Count applied updates and hits per collection, and run with `--cache-bytes 0`. |
| 3. Share oracle rounds between a frontend's session threads, which each have their own client | 2.2: `coordinator` 1.1 and the sessions' kernel time 1.1, which also include cuts and replies to clients | 0.5 to 1 | It adds a wake-up that [noisy-host](noisy-host.md) removed for latency. Count rounds per read first. |

Together they would leave 15 to 17 cores, so **they do not reach 10**. That also needs most of the user time of the compute pool (4.2) and the sessions (1.8). A profile of the compute pool is the next step, and may change this order.
The two analysts run in a closed loop, so faster scans would probably not free the core of the compute workers' background pool.
