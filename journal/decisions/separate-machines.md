# The reference load on separate machines

## The network decides

The machines were virtual, with their traffic in user-space tunnels: a round trip of 1.5 to 2.5 ms when idle, and about
25,000 packets/s per machine at most, which costs 2.4 of a frontend's 4 cores. Some machines lost 30 to 50 % of their CPU
time to other tenants. A strict dashboard needs three round trips in sequence (client, oracle, the slowest of about 18
workers), so 6 ms pass before any queueing.

## Steps

10 s to 40 s per run, 80 compute and 40 ingest workers with 2 cores each, TLS everywhere.

| Configuration | Load | Result |
|---|---|---|
| 8 frontends, one frame per transaction and worker | Full | Collapse: 8,900 reads/s, 626,000 changes/s |
| The same | 1.5 M changes/s, 1,000 reads/s | Sustained; dashboard p99 75 ms |
| The same | 12,000 reads/s, 100,000 changes/s | Saturated at 11,400/s; p50 573 ms |
| 13 frontends with one session thread, Nagle's algorithm on peek and oracle connections | 12,000 reads/s | p50 17 ms, p99 101 ms |
| The same | 25,000 reads/s | Sustained; p50 27 ms, p99 114 ms |
| And `--pace-limit 60ms` | Full without subscribers | Reads sustained; write p99 5.3 s |
| And `--tick 20ms --pace-limit 80ms`, 780 writers | Full | Reads sustained, 1.43 M changes/s; some writers behind by 40 s |
| Without the two ingest and two frontend machines that lost a third or more of their CPU | Full | See `docs/benchmarks.md` |

The step from 8 to 13 frontends and the coalescing were not measured apart. The frontends alone would explain 18,500
reads/s of the 25,000.

## What I guessed wrong

- I expected view maintenance to be the limit at 1.5 M changes/s. It took 38 cores of 160. Packets were the limit.
- I expected a fixed batch window for peeks. With 80 workers and 2,000 transactions/s per frontend, 2 ms collects 1.2
  requests per frame and delays every read. Nagle's algorithm batches by the actual round trip, costs nothing on a fast
  network, and batches more as the network slows. It needs the server to answer every segment, or a delayed
  acknowledgment holds the next request for 40 ms.
- I took write latencies of 5 to 10 s for a server fault. With 260 writers, each has 173 ms per batch, so an
  acknowledgment above that queues without bound in the driver. The runs now use 780.
- I took 20 s read timeouts for a hang. They were TCP retransmission backoff on two frontends with saturated tunnels.

## Slow leaders

In these runs a log whose leader was slow but alive kept that leader, and its writers fell behind. `slow-leaders.md` has
the remedy, which has not been run on separate machines.

## Second attempt: 75 machines

Four driver machines had carried all client packets through their own tunnels, which explains part of the 165 ms of `SELECT 1`. This time each of 12 frontends had its
driver on the same machine, and an ICMP probe measured the bare round trip to a majority of the coordinators. One run of 7 to 24 s each, at full load unless stated.

| Configuration | Dashboard p50, p99 (ms) | Echo p99 (ms), by frontend |
|---|---|---|
| All views cached | 9.8, 107 | |
| The same with three cache threads | 10, 143 | 6 to 33 |
| The same at 200,000 changes/s | 5.7, 38 | 5 to 19 |
| No cache | 19, 59 | 7 to 14 |
| Selective cache, one session thread, one frontend with 2 of its 8 cores withheld | 33, 7,569 | 6 to 59 |
| The same with each driver on the next frontend's machine | 77, 19,137; 20,300 reads/s | 9 to 56 |
| Selective cache, two session threads, two machines replaced | 26, 69 | 6 to 22 |
| The same for 10 minutes | 27, 125 | 9 to 18 |

I expected the cache to reach the target, because it leaves one round trip. Even then the median was twice the echo's or more, since a caller waits for a round to start and some rounds
need a write-back, and applying 2 MB per tick made `SELECT 1` itself take 18 to 27 ms at p99. The probe settles the question for this network: the one round trip that strictness
needs is already at or above 10 ms at p99.

With a 20 ms tick, the driver's 10 ms sampling window can fall between the timestamps for a whole run. The report then fails with "no read completed at a sampled timestamp", as it did for
the three short runs with a selective cache, whose answers are therefore not recomputed. An interval of 5,010 ms shifts the window.

## Third attempt: frontends for dashboards only

I had blamed the oracle's round trip, from a probe under load. The same probe on an idle cluster says otherwise. It echoes two of three coordinators, and then the
machines of 18 random workers.

| Echo on an idle network, by frontend | p50 (ms) | p99 (ms) |
|---|---|---|
| Two of three coordinators | 1.7 to 3.6 | 2.5 to 7.4 |
| That, and then the slowest of 18 workers | 5.6 to 9.7 | 13.6 to 20.6 |

So no design that asks the workers can reach 10 ms here, and one that asks only the oracle could. That needs complete caches, whose cost per frontend is
constant, and so few frontends that each has enough lookups to pay for it. Writers and subscribers then need frontends of their own.

One run of 10 to 21 s each, at full load with a 20 ms tick unless stated. Each group ran on its own set of machines.

| Group | Frontends that serve reads | Pace limit | Dashboard p50, p99 (ms) | Notes |
|---|---|--:|---|---|
| 1 | 24 with 4 cores, no cache | 80 | 20, 107 | 27,000 packets/s each instead of 44,000. Two lost 0.6 and 1.1 cores to their hosts. |
| 1 | The same at 100,000 changes/s, without subscribers | 80 | 14, 97 | So the writes are not the cause. |
| 1 | The same at full load, selective cache | 80 | 21, 153 | No gain. The mean read took 7 ms on the best frontend and 37 ms on a starved one. |
| 2 | 5 with 8 cores and 2 session threads, complete caches | 80 | Not merged | On two frontends, 50 and 85 % of the reads took over 20 ms. |
| 2 | The same with 4 session threads | 80 | 7.7, 203 | 39 to 72 ms per second, and 320 ms in the burst of writes |
| 2 | The same, each cut held for the whole limit | 130 | 7.0, spoiled | 21 to 43 ms per second, and 300 ms in the burst. Writes took 179 ms at p50 instead of 104. |
| 3 | 24 with 4 cores, selective cache | 80 | 25, spoiled | 56 to 79 ms per second, and 208 ms in the burst |
| 3 | The same, twice | 250 | 22, 81 and 25, 117 | The difference is the hosts' noise. |
| 3 | **7 with 8 cores and 4 session threads, complete caches** | 250 | **6.0, 37** | 446 to 449 of 452 partitions cached, 0.1 to 1.3 % misses |
| 4 | The same with a 10 ms tick | 250 | 44, 174 | The caches turned selective, and the tunnels saturated at 60,000 packets/s. |
| 4 | The same with a 20 ms tick | 250 | 13, 79 | Selective for the first 7 s, then 37 to 53 ms in most seconds |
| 4 | 6 with 8 cores | 250 | See `docs/benchmarks.md` | |

"Spoiled" means that my script restarted the coordinators in the last second. The repeat in group 3 was meant to test peeks without Nagle's algorithm, but ran
the old binary after a failed build, so that question is open. Three runs recomputed no answer, because of the sampling defect above, which is now fixed.

- **The pace limit** must exceed the views' latency in a burst, or reads wait for them. A high limit costs writers only when views are late.
- **Holding each cut** stood in for pacing on the frontends' copies, as an upper bound of its gain: about half of the p99 outside bursts. I did not build it. It
  cannot reach 10 ms, because the loaded echo alone has a p99 of 7 to 28 ms, and it would let a slow frontend delay every writer.
- **The value of a lone lookup** went from 24,000 to 60,000 bytes, which caches all 452 partitions. It also adds their changes, about 100 MB/s in all, and so
  moved seven frontends to the edge of complete coverage. Its effect on p99 was not measured apart.

## 1,800 nodes: a handshake storm

When 1,684 workers started within 20 s, the coordinator leader went to 100 % of its one thread and stayed there, and lost
its leadership. I guessed placement, which is quadratic in views and workers. The profile showed 80 % in P-384
arithmetic: the TLS libraries default to that curve for both keys and key exchange. Every handshake passed its 2 s
timeout in the queue and was retried after 50 ms, so none completed. With eight threads all 1,815 nodes were up within 20 s,
and that is how the run was made. Since then certificates use P-256, X25519 is preferred, and a node closes connections
past 256 concurrent handshakes. The preference for X25519 had no effect, and P-384 was later removed (`reconnect-storms.md`). With that, 1,192 workers
that started at once were all up within 37 s, beside coordinators with one thread and without an election.
