# The fault harness, and what it found

## Problem

Partitions, delay, bad disks and clock jumps have to be injected into real processes without root, in CI, with several
clusters on one machine.

## Options

| Fault | Chosen | Not built |
|---|---|---|
| Partitions, delay | One TCP proxy per node. Each node dials from a loopback address of its own, which identifies the link. | Network namespaces and `tc` need privileges. Hooks in the transport would test other code than the release's. |
| Full disk | `RLIMIT_FSIZE` of 0, set on the running process. Writes fail with `EFBIG`, not `ENOSPC`. | A small file system needs privileges. |
| Clock jumps | A file with an offset, which the coordinator reads | `libfaketime` is a further dependency. |
| Power loss | Virtual machines, with `tidemark-checker check` | SIGKILL keeps unsynced writes. Torn tails and rolled-back disks approximate the loss locally. |

Random faults rarely line up three conditions, so two are scripted: a majority without the last commits, and the delays
under which a missing write-back shows.

## Findings

No run returned a wrong answer or lost a write. The defects were all stalls, and showed only in the table of gaps, which
the long suite therefore prints too.

| Symptom | Cause | Before | After |
|---|---|--:|--:|
| Writes stalled after a kill, pause or partition of an ingest worker | Aborts of cross-log prepares were only in the old leader's memory, so the new leader protected their reads until the 2 s deadline. The wrong guess was a timeout in the write client. Aborts are now logged. | 1,768 to 1,999 ms | 634 to 718 ms |
| A worker that could send but not receive kept its views | Its heartbeats kept it up. A node that hears no feed now stops them. | The whole 7 s fault | 2,836 ms |
| A partition of one coordinator follower stopped all writes | An artifact: a node dialed its own proxy from 127.0.0.1, which the proxy took for node 0. Nodes now bind their address for that too, and the proxy closes connections from outside its subnet. | The whole fault | 127 ms |
| One ingest fault stalled the writes of all four logs | After three replacements of log replicas, one worker was the preferred leader of every log. The coordinator now balances the leaders. | 487 to 662 ms on the least affected log | 124 ms |

Outages of 70 s, which outlast the history kept for resumes, were run once each without a violation: a pause and a
partition of an ingest worker and of a replicated compute worker, both unreplicated workers dead, a stale majority of
coordinators, and the whole cluster down.

## Read gaps under coordinator faults

Without bulk writes, reads stalled for at most 37 ms under coordinator faults, and 28 ms without a fault. After the bulk
feed was added, the same measurement gave up to 132 ms, and 90 ms without a fault, which misses the target of 50 ms.
The feed stayed in the default workload, and `--no-bulk-writes` was added to attribute the gap. On one machine and
commit, the longest read gap without a fault was 77 ms with the feed and 21 ms without it, in one run each at load
averages of about 30 and 20. The cause is the pace limit: such a transaction needs about 100 ms to reach the views, and is
published after 25. Without proxies or faults, alternating 12 s runs gave longest read gaps of 80 and 76 ms at 25 ms, and
14 and 11 ms at 200 ms, while the least affected writer's gap grew from 45 ms to 101 and 106 ms. The default stays, because
the higher limit would let one large transaction or one newly lagging view break the 50 ms target of every writer.

## Errors of the tests themselves

- A paused node died of SIGHUP when the shell that had started the harness exited. Nodes now run in their own session.
- The check that sinces advance passed on an empty result. It now requires a row for each collection.
- The test for leaked holds counted every hold older than 500 ms, but a frontend's standing hold is always about 660 ms
  old. It now requires that no hold remains at or below the timestamp of the last disconnect.

## Final pass

At `520ad53`: 1,157 faults over 21 seeds and 37 on separate machines, without a violation. `planted` found seven bugs as
wrong answers. `stale-disk-vote`, found as a wrong answer at `1bf9406`, this time left the coordinators unable to serve,
which the checker reported as a violation of availability and `planted` rejected. It was not run again.

## Why `stale-disk-vote` was detected only at times

The bug does its damage reliably: in the failing runs that I inspected, the stale majority elected a leader within 0.5 s.
Nothing looked at the result. Running nodes ignore a catalog older than theirs, timestamps follow the wall clock and so
do not decrease, and the old leader aborts on an assertion of `openraft` when the partition ends. The only wrong answer
came from the schema changer, if it read its current view through the old catalog version that the oracle now named.

| Concurrent clusters | Fault | Runs | Wrong answer found |
|---|---|--:|--:|
| 6 to 8, beside compilers | `StaleMajority` | 14 | 14 |
| 3 | `StaleMajority` | 9 | 4 |
| 3 | `StaleCatalog` | 12 | 12 |

I expected load to cause the misses, and it prevents them. A frontend keeps 32 catalog versions. The failing runs lost
about 12 rounds of the schema changer with four versions each, and then even connections timed out. That fits a frontend
that waits for a version which it no longer has; I did not confirm it in a debugger. Under load fewer versions are lost.

A shorter window would only have moved the odds. `StaleCatalog` removes them: it acknowledges a `CREATE SCHEMA` just
before the leader is cut off, restarts a frontend so that it has only the new leader's catalog, and checks its first
answer. `StaleMajority` is unchanged, and both are in the ordinary schedules.
