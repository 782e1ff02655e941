# One machine with competing processes

## Problem

`host` had to be no slower than at a4d2dbe, and to have half of its dashboard p99 while other processes take a fifth of each core in bursts.
Since a4d2dbe, a frontend had one oracle client instead of one per session thread, and that had not been timed.

The burst pattern of `benchmarks/competing_load.py` was fixed before the first run: one pinned process per core at the default priority, which
spins for 20 ms of CPU time once in every 100 ms, at an independent random offset. No other pattern was tried.

## Options

Two runs of 10 s per case, in the order of the rows, from b846fd8 with switches that were not kept. One of the ten seconds has twice the write rate. The host wait
was 96 and 14 s over the first two rows together, and 4 and 2 s over the last two. Latencies in ms.

| Thread that receives the oracle's reply | Quiet: dashboard p50 | p99 | Competing: dashboard p50 | p99 | `SELECT 1` p99 | Write p99 |
|---|---|---|---|---|---|---|
| a4d2dbe (the session thread) | 0.98, 0.85 | 6.3, 2.8 | 2.7, 1.11 | 71, 10.8 | 12, 4.2 | 360, 63 |
| **The session thread** | 0.88, 0.83 | 3.3, 2.8 | 1.10, 1.22 | 7.7, 7.1 | 5.1, 4.6 | 108, 109 |
| The pool that also updates the cache | 0.96, 0.96 | 3.0, 2.9 | 1.37, 1.22 | 8.4, 8.5 | 4.5, 4.5 | 76, 72 |
| A pool without the cache | 0.95, 0.92 | 2.8, 2.7 | 1.57, 1.43 | 8.5, 9.0 | 6.3, 7.5 | 106, 88 |

The hand-off cost about 0.1 ms at the median, and about 1 ms at p99 under competition. Shared rounds exist so that peeks leave with the oracle's request.
A transaction whose first statements read only cached collections has no peeks, so it now uses its thread's client. All others keep the shared one.

## Result

Three alternating runs of 60 s; `docs/benchmarks.md` has all figures.

| p99 in ms | a4d2dbe | f904009 | Ratio of the medians | Host wait in s |
|---|---|---|--:|---|
| Quiet, dashboard | 3.47, 2.54, 2.56 | 2.62, 2.50, 2.53 | 0.99 | 33, 0.9, 0.8 and 3.1, 1.7, 2.0 |
| Competing, dashboard | 11.1, 6.46, 7.01 | 6.69, 6.24, 6.50 | 0.93 | 16, 2.6, 1.9 and 15, 3.0, 2.5 |
| The same, worst second | 39, 22, 28 | 19, 14, 15 | 0.54 | |
| Competing, write | 69, 56, 61 | 79, 70, 71 | 1.17 | |

The first goal is met for latency; in the quiet runs the frontends use 0.2 to 0.3 cores more. The second is missed, and the ratio of 0.93 is within the spread.
It needs 3.5 ms, and `SELECT 1` has a p99 of 4.2 to 4.5 ms. The slower writes are probably the price of pacing without the 25 ms limit, which was not timed by itself.

## The bottleneck

A short slice lets a woken thread preempt only while it has not exceeded its fair share, and against a spinning process that is half a core. To test that, a script
changed nice values from outside, at b22c3a9. Three runs of 10 s under competition, with a host wait of 8, 3 and 3 s for all cases together.

| Nice of the servers' reading threads, of their others, of the driver's readers | Dashboard p99 | `SELECT 1` p99 |
|---|---|---|
| 0, 0, 0 | 6.8, 6.6, 7.6 | 4.5, 5.0, 6.2 |
| -10, 0, 0 | 5.7, 5.2, 6.0 | 4.2, 3.9, 4.0 |
| -20, -10, 0 | 6.1, 6.3, 6.2 | 4.9, 4.5, 5.0 |
| 0, 0, -10 | 6.8, 5.2, 5.2 | 5.5, 4.0, 3.7 |
| -10, 0, -10 | 4.4, 4.0, 3.7 | 3.4, 2.6, 3.0 |
| -20, -10, -20 | 2.7, 2.9, 2.5 | 1.9, 1.7, 1.8 |

So the whole loss is the kernel's sharing of cores, and the driver suffers it as much as the servers. No priority of the servers alone comes near half.
The servers do not raise their own priority: it gains a sixth, needs a privilege, and lets a flood of reads starve Raft and the machine's other programs.

## Wrong guesses

- **That transactions outlive the cache's 100 ms of history.** A counter in one frontend found no such miss in any of six runs under competition, against
  19 to 148 reads per run whose copy was behind. The history follows the lag bound now regardless: those misses did occur in debug builds on a machine with a load of 120,
  and 100 ms is only three round trips of 30 ms. That change has no measured gain.
- **That the oracle's replies queue behind the cache's updates.** A separate pool gained 0.2 ms at the quiet p99, and nothing under competition.
- **That competing processes stand in for a busy host.** a4d2dbe tolerates them, because its reading threads preempt them. Its one run at 71 ms came with
  a host wait of 96 s, which no thread of the guest can preempt.
