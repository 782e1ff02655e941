# The simulator

## Problem

Random faults on real processes had stopped finding anything, while targeted scenarios had found about twenty broken promises.
A run on real processes needs four cores, and its seed does not fix the timing, so a rare failure could not be repeated.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where to replace the environment | Wrappers in `runtime`; or the C library's functions (`futex`, `epoll_wait`, `pthread_create`, files) at link time | Wrappers, with the standard method names and a clippy list. The other needs no change of the server, but is unsafe code that depends on the internals of Tokio and glibc. It was not built |
| Threads | Rewrite each as a task; real threads that pass one token; coroutines | Coroutines. Every poll runs on a pooled stack, so any code can block, and the log writer and the CPU pool run unchanged. A rewrite would have changed production code for the simulator's sake |
| Randomness | `--cfg tokio_unstable`, `openraft`'s seeded runtime and a wrapper for each use; or one replacement of `getrandom` | `getrandom`, in 25 lines. It also covers libraries. `foldhash` seeds itself from addresses, so `repr::hash` seeds it |
| Kills | Drop the tasks; or never poll them again | Never poll. Destructors would remove temporary files and flush sockets, which SIGKILL does not |
| Faults and checks | New ones; or the harness of real processes | The harness, behind a `Platform` trait. Faults that were added to it later ran in the simulator without further work |
| Cost in production | A run-time switch; or a Cargo feature | A feature that no default build enables. Without it each wrapper is a newtype or a direct call. No benchmark compared the builds |

The harness waits for a full recovery after each step, so no fault ever hit a recovery. Bursts were added for that, and found the first fault of the server.

## Repeatability

The first runs diverged after 0.199 simulated seconds. The trace named a write of a compute worker: its heartbeat carried the
host's resident memory. That was the only leak. The order of sends by address had been removed beforehand.

## What it found

| Fault | Fix |
|---|---|
| An ingest worker exited if a full disk kept it from creating a log, which stopped its other replicas too | It retries. Seed 0 repeats the case |
| After lost cuts, which a planted bug causes, a frontend's read looped without yielding | It waits for the metadata version as well as for the timestamp |
| Retained history was dropped when it exceeded the budget on a disk without space | Held changes stay in memory |
| A view lost retained history when it was repartitioned just after `RETAIN HISTORY` was set | The new generation also replays if the hold arrives after its hydration, and the old one stays until the archives reach the switch |
| A rebuilt view lost retained history when its later changes moved to disk during the replay | The replay handles that race |

It also showed that the planted bug `partition-local-errors` had become unreachable: the checker had begun to retain the
failing view, which then has one output partition. Only some runs retain it now.

Most failing seeds were wrong assumptions of the harness, which one fixed cluster had always met:

- A leader counts as slow relative to the tick, so pauses of 225 ms move none at a tick of 50 ms.
- A log leader with a relay needs no link to the coordinator leader.
- A light workload creates no serving copy, and a drawn `--cache-bytes` overrode the frontend that must have no cache.
- A subscriber resumed at the time of a temporal filter's change, which fell into an election. Only the times of progress rows are promised.
- The check of a restore read all views in one transaction, although a rebuild may end one with 72000. That seed also showed a delay
  that remains: with `--rebuild-lookback=0s`, a new partitioned view waited 5 s for a stage that had started later, and was then rebuilt.
- The simulated disk reported a constant free space, so one batch larger than that could never be written.

## Cost

The guess from an experiment with three Raft replicas was well under a second per seed. Measured on a 32-core VM with a load
average above 100, which inflates CPU times:

| Build and scenarios | Seeds | CPU seconds per run |
|---|--:|--:|
| `opt-level = 2` with debug assertions, mostly a tick of 10 ms | 200 | 11.4 |
| The same with ticks of 4 to 50 ms, and with bursts | 600 | 9.3 |
| Release with thin LTO, and with repartitioning and archives; 9 runs lasted until a timeout | 120 | 11.4 |

A seed covers about 40 simulated seconds. Its profile is flat: the allocator has 6.5%, the simulator's own functions about 5%,
and no crate of the server more than 4%. Only fewer cuts, sessions or steps would make it much cheaper, and they would weaken each seed.
The target of 10,000 seeds would take about 30 core-hours, and was not run. About 1,800 runs were spread over six commits.

## Open failures at c697fab

Seeds 0 to 999 gave no wrong answer, and four lost availability.

| Seed | What happens |
|--:|---|
| 320 | A coordinator that starts on a full disk exits, because it cannot write `identity.json` |
| 434 | While one worker refuses connections, a log's leadership is handed over and elected back every 0.7 s. A frontend finds no leader for 30 s |
| 658 | A worker in a crash loop registers twice within one cut, and the later process exits |
| 740 | The only replica with the last cut's entries is excluded and exits. The harness restarts it only after the step, which waits for that log |
