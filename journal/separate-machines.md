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

## 1,800 nodes: a handshake storm

When 1,684 workers started within 20 s, the coordinator leader went to 100 % of its one thread and stayed there, and lost
its leadership. I guessed placement, which is quadratic in views and workers. The profile showed 80 % in P-384
arithmetic: the TLS libraries default to that curve for both keys and key exchange. Every handshake passed its 2 s
timeout in the queue and was retried after 50 ms, so none completed. With eight threads all 1,815 nodes were up within 20 s,
and that is how the run was made. Since then certificates use P-256, X25519 is preferred, and a node closes connections
past 256 concurrent handshakes. The gain of those three changes was not measured.
