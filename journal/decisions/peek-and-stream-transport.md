# Messages, system calls and failover of peeks and streams

## Roofline

`dataplane_benchmark peek` on a quiet 32-core VM, 450 views on 12 workers, CPU µs per call:

| Call | Client | Workers |
|---|---|---|
| 1 lookup | 31.6 | 33.8 |
| 20 lookups, alone | 221.5 | 349.3 |
| 20 lookups, 16 calls at once | 37.0 | 75.9 |
| 20 lookups, 128 calls at once | 12.3 | 27.5 |

A lookup in the store takes 0.4 to 0.6 µs. Twenty lookups reach about ten workers, so one exchange with an idle worker
costs about 57 µs, and with full batches a whole lookup costs 2 µs. The read path is therefore bound by system calls and
wake-ups, not by encoding or lookups. A profile of all processes under `host` agreed: 23 % of the samples were in the
kernel's context switch and wake-up, and no symbol of this project reached 2 %.

What follows from it: one request per worker per call, one wake-up of the caller per call, retries driven by the caller's
own future, and no task on the worker unless a peek must wait.

## Fewer stream writes

Three changes, measured together by disabling them in the same commit (277e6a6). `tidemark demo --profile host --seconds
20`, three alternating runs on the quiet VM:

- A client reads all tables of a log from one replica. It had spread them over the three, tripling the packets per cut.
- The thread that advances partitions writes each connection once, itself (`batch_writes`), instead of waking the runtime.
- Connections to frontends wait 4 ms before they write. Subscribers cannot deliver before publication anyway.

| | Without | With |
|---|---|---|
| Compute cores | 7.59 to 7.77 | 7.06 to 7.42 |
| Frontend cores | 5.85 to 6.07 | 5.38 to 5.68 |
| Ingest cores | 2.38 to 2.67 | 2.10 to 2.26 |
| Dashboard p99, ms | 5.86 to 6.88 | 5.54 to 6.27 |
| Write to progress row p99, ms | 37.4 to 50.9 | 35.6 to 39.4 |

The CPU gain, about 1.1 cores, is outside the spread. The latencies overlap. The three were not measured one by one.

## Fewer read packets

Between machines the limit is packets: at about 25,000 per second per VM, eight frontends collapsed at 11,000 reads/s.
Peek connections therefore use Nagle's algorithm on the dialing side, which holds requests back only while an earlier one
is unacknowledged and so needs no timer. Its known hazard is a 40 ms delayed acknowledgment, here after a parked peek or
a heartbeat, so the worker answers every socket read, with an empty frame if it has nothing to say.

The oracle first had one round in flight, so a read waited 1.5 round trips on average. Up to 16 overlapping rounds fixed
that and were the wrong guess for the same reason: each costs six packets. It now has two, half a round trip apart.
Asking only two of the three registers would save a third of those packets. It was not tried, because one slow
coordinator would then delay reads instead of being masked.

## The 4 ms tail: an inconclusive experiment

Single-view reads miss their p99 target of 3 ms (4.7 to 5.4 ms in the runs above), and `SELECT 1` has nearly the same tail
(4.1 to 4.9 ms). That is one scheduler tick at `HZ=250`, which suggested woken threads waiting for a running one. Six
`host` runs of 12 s at aecd7fa tried to test that, and to check Nagle's algorithm on loopback, by changing the scheduling
of the network and driver threads from outside. The VM was short of host CPU, and latency follows that wait in every run
but one:

| Variant | vCPU wait, s | Dashboard p99, ms | Single view p99 | `SELECT 1` p99 |
|---|---|---|---|---|
| No Nagle | 11 | 8.6 | 6.9 | 5.1 |
| Nagle | 53 | 13.4 | 10.0 | 7.2 |
| No Nagle, `SCHED_FIFO` | 86 | 153.6 | 119.3 | 5.7 |
| No Nagle | 122 | 20.9 | 16.8 | 10.2 |
| No Nagle, 100 µs slices | 169 | 45.6 | 36.1 | 11.7 |
| Nagle | 245 | 69.6 | 56.8 | 30.1 |

Quiet runs wait about 2 s. So neither the cost of Nagle's algorithm on loopback nor the effect of short slices is known.
`SCHED_FIFO` was far worse for reads than its wait explains. No scheduling change was kept.

## Failover

A paused worker closes no connection, and heartbeats take 5 s to notice it, so clients do not wait for a verdict. A peek
goes to the next replica after 20 ms, and a stream switches after five 20 ms checks behind the published timestamp. Both
are safe at any time, so a false alarm costs only work. `dataplane_benchmark failover`, with the faulty replica in use,
one run:

| Fault | Longest read | Longest stream delay |
|---|---|---|
| Pause | 21.5 ms | 92.5 ms |
| Kill | 1.2 ms | 1.2 ms |

After a kill a stream is reopened at the next check, so its delay can reach 20 ms.

## A bug that the host profile found

A strict read of a lagging view may be answered at any time since which its inputs are unchanged. For a view that was
still hydrating, that earlier time lay below the replica's first timestamp, and the read failed with 72000 instead of
waiting. The worker now waits for the later of the two times. The store refused correctly, so no answer was wrong.
