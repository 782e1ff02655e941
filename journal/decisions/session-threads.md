# Which threads serve a session

## Problem

Under the `host` profile the two frontends used 5.7 cores, and `SELECT 1`, which touches no other node, had a p99 of
5.8 ms. All work shared one work-stealing runtime per frontend: lookups, `COPY` parsing, and 400 subscribers that all wake
at each publication.

## Options

1. One multi-threaded runtime for everything.
2. One single-threaded runtime per session thread, each with its own connections to the oracle and the workers. Other work
   moves to the multi-threaded runtime.
3. As 2, with a third runtime at `SCHED_BATCH` for subscriptions and large results.

A session moves by returning `Pending` and having its boxed future spawned on the other runtime. Its socket stays
registered with its session thread. So any `await` can be a move, and TLS streams need no special case.

`host` on an otherwise idle 32-core AMD EPYC VM, 15 s, three alternating runs. Option 1 is commit 6cc8975 and option 2
is 6fcc4e6. In the first run of option 1, the VM waited 30 CPU-seconds for its host.

| | Option 1 | Option 2 |
|---|---|---|
| Dashboard p99, ms | 10.8 / 7.3 / 6.9 | 6.3 / 7.9 / 6.4 |
| Single-view p99, ms | 8.6 / 6.6 / 6.3 | 5.4 / 6.4 / 5.6 |
| Round-trip statement p99, ms | 6.2 / 4.9 / 4.8 | 3.7 / 4.3 / 3.8 |
| `SELECT 1` p99, ms | 6.3 / 5.1 / 5.6 | 4.4 / 5.6 / 4.9 |
| Frontend cores | 5.59 / 5.38 / 5.43 | 5.40 / 5.59 / 5.45 |
| Coordinator cores | 0.94 / 0.93 / 0.93 | 1.09 / 1.12 / 1.10 |

Option 3 is in use, because it keeps the subscribers' bursts out of the runtime that acknowledges commits. Its own gain
was not measured. With it and other changes (277e6a6), the single-view p99 was 4.7 to 5.4 ms over three runs.
`--subscription-priority normal` removes the lower priority.

Twice the session threads do not help (8ebf944, one run of 10 s each):

| Read transactions/s | Dashboard p99 with 4 / 8 threads per frontend, ms | Frontend cores with 4 / 8 |
|---|---|---|
| 8,000 | 6.8 / 6.5 | 5.9 / 6.4 |
| 16,000 | 10.7 / 10.6 | 7.7 / 8.6 |
| 24,000 | 15.6 / 19.7 | 8.5 / 9.6 |

## Wrong guesses

- **That cross-core sharing cost the CPU time.** The allocator's collection of remote frees was near the top of the
  profile, but option 2 saved no CPU at all. It lowered the median p99 of single-view reads by 15 %, and the
  coordinators pay for the additional oracle clients.
- **That subscribers in front of lookups made the tail.** With them gone from the session threads, `SELECT 1` still had
  a p99 above 4 ms.
- **That the rest was queueing on the session threads.** With twice as many, the p99 of `SELECT 1` stayed at 4.3 ms.

## Where the time goes

A profile of the session threads (3,000 reads/s, on a busy machine):

| Share | Work |
|---|---|
| 46 % | `sendto`, which on loopback includes delivery and waking the receiver |
| 16 % | `epoll_wait` and `recvfrom` |
| 11 % | The executor |
| 10 % | tokio |
| 10 % | The peek client and the transport |
| 8 % | The frontend crate |
| 5 % | The allocator |

The rows overlap a little, because the system calls are counted with their callees. A dashboard sends one message to
each of its workers, and at this load a thread rarely has a second session ready to share it. So the cost is per message,
and falls only with batching: on 2 CPUs, 64 pgbench clients get about 11,600 joins per CPU-second and 16 clients
about 6,300.

## Not tried

Sending the peeks at the last known timestamp while the oracle is still being asked would save one round trip whenever
the answer is unchanged. It was left out because the answer changes exactly at a publication, which is when the machine is
busiest, so it should help the median more than the p99.
