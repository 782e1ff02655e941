# The fixed costs of cuts and messages

## Problem

The main job uses [20 server cores](cores-of-the-main-job.md) against a target of 10, and its compute workers had no profile.

## Method

The 32-core VM was saturated by other work, and gave the full job 4 to 13 cores. **No change below was measured alone on the full job.** Its one usable profile is from a run that
kept its rate with 13.4 cores and 63,000 context switches/s, with writes 3 s behind. On an idle machine it has 19.5 cores and 121,000. Apart from 0.9 cores of analysts,
that difference is the price of doing the same work in smaller batches.

Variants ran side by side, once each, with a smaller job that has the same 38 views per worker:

```sh
tidemark demo --profile host --mix operations --views 150 --view-clusters 2 --rows 500000 --partitions 2 --writers 24 --batch-changes 250 \
  --changes-per-second 30000 --reads-per-second 800 --sessions 100 --subscribers 60 --analysts 0 --frontends 1 --ingest-workers 3
```

It has fewer rows per cut, so it overstates the share of fixed costs.

## Profile

Millicores of the full job at `86331099`, from `perf record -e cpu-clock` around the demo.

| Threads | Total | Largest parts |
|---|--:|---|
| Compute pool | 3,460 | Stores of views about 530, the kernel 430, key lookups 330, joins 270, the allocator 260, decoding and encoding 240 |
| Compute network | 1,160 | The kernel 490, the allocator 70 |
| Ingest pool | 1,390 | Stores 370, fan-out 310, the kernel 200, LZ4 of history 140 |

The hottest instructions are prefetches, and the loads of the allocator's free lists. A dependent cache miss takes 357 ns on this VM, or 219 ns on huge pages. A prefetched one takes
17 or 11 ns. A sleep and its wake-up take 25 µs of CPU time.

## Each change

| Change | Cores before | After | Cost |
|---|--:|--:|---|
| Cuts every 20 ms, measured with `--tick`. The leader now chooses 0.4 ms per active view of a worker | 3.06 | 2.59 | Write p50 +8 ms. On an idle machine it is then 21 ms, and the p99 32 ms |
| The block cache has arrays instead of lists and covers whole polls, and mimalloc's next block is prefetched | 3.44 | 3.39 | 18 KiB per thread. The gain is close to the noise |
| Unix sockets between the nodes of `127.0.0.1` | 3.39 | 3.29 | Packet filters do not see them |
| A further pool thread joins after 2 ms instead of 0.5. Compute pool only, idle machine | 0.56 | 0.49 | Write p50 +0.8 ms. **Not kept**, since the full job misses its write target |
| Huge pages on ingest workers, user time only | 0.41 | 0.37 | In a run of 20 s, the promotion cost as much again |
| Frequent local oracle rounds skip the slowest register, and an idle client has no timer | | | Not measured: on the busy VM, the round trip was above the rule's 0.3 ms. A stalled register delays a read until the next round |

## The full job

Three runs of `cb7b076e` on the idle machine. It has 0.5 ms per view, the allocator, the Unix sockets, huge pages in all data roles, and all other work until then.

| | Cores | Compute | Frontends | Ingest | Coordinators | GiB | Write p99 in ms |
|---|--:|--:|--:|--:|--:|--:|---|
| `271d3b53` | 19.5 | 8.1 | 7.2 | 2.9 | 1.3 | 13.5 | 75 to 96 |
| `cb7b076e` | 15.4 | 6.1 | 5.5 | 2.8 | 1.0 | 14.3 | 52, 56, 89 |

The target is 50 ms, so the constant was then lowered to 0.4 ms, which shortens the tick from at most 19 ms to 15. That was not measured.

## Options

| Question | Choice | Rejected, and why |
|---|---|---|
| What lengthens the tick | The number of active views per worker, to which the fixed cost is proportional | The delay of cuts: a slow network raises it at no CPU cost. Utilization: one expensive view would delay all writers and save nothing |
| Timeouts | They keep the shorter interval | Doubling them too would double the wait behind a throttled table |
| Writing to a Unix socket | Registered for writing only while it blocks | Tokio's `UnixStream`, not measured. Linux reports a Unix socket writable each time that its peer reads |
| Huge pages on frontends | No | They saved 0.03 cores of user time, and that run had a dashboard p99.9 of 7.4 ms against 2.9 |

## Wrong guesses

- The views' stores were expected to be most of the unattributed time. They are 15 % of the pool, so merging them with the last operator would save at most 0.4 cores. It was not built.
- Unix sockets were expected to halve the kernel's time, as they nearly do for one small message. They saved 7 % of it, because the wake-up remains.

## Next steps

1. Repeat the table on the full job, on an idle machine, with the write p99 of the burst.
2. A compute worker's network threads still wake 20 times per cut, and take a third of its CPU time. Streams within one worker still use a socket.
3. Memory was not reduced. After 25 s, compute workers had 5.5 GiB resident for 4.0 in their accounts, and ingest workers 3.7 for 2.9, of which history was 1.2 and growing.
4. The TPC-H views were not timed again after dates got their decoding loop, and Nexmark is not compared with `dbsp`.
