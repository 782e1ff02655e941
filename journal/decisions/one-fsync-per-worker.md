# One fsync for all logs of a worker

## Problem

Ingest workers and frontends cost 10 µs per change, nearly half of it in the kernel. The proposal was one write-ahead log per worker, and one heartbeat per pair of workers.

## Measurements

At e1c956a4, from the threads' scheduler statistics. One machine: 4 ingest workers, 30 views and 128,000 changes/s in transactions of 500, on 4 cores of a busy VM.

| Threads | Idle: cores, wake-ups/s | Loaded: cores, wake-ups/s |
|---|---|---|
| Ingest pool | 0.04, 460 | 0.50, 2,660 |
| Ingest Raft | 0.09, 890 | 0.21, 1,630 |
| Ingest write-ahead logs | 0 | 0.17, 2,650 |
| Ingest network | 0.06, 1,190 | 0.16, 3,270 |
| Coordinators | 0.17, 2,490 | 0.34, 5,780 |
| All nodes | 0.51, 7,650 | 2.59, 25,000 |

On [separate machines](step-on-separate-machines.md), the write-ahead logs had 0.45 % of an ingest machine's samples and Raft 1.0 %, against 4.5 % for the pool and 4.1 % for the network threads.

## Roofline

An idle wake-up costs 66 µs on this VM, so the number of wake-ups sets the cost, and no function has over 4 % of the profile. A transaction needs at least three fsyncs of two wake-ups each and six
messages, or 0.8 ms: 1.6 µs per change at 500 changes. The logs, Raft and the network threads take 4.2.

## Decision: not built yet

A shared file saves an fsync only when a second log's batch arrives during one. A worker here receives 190 batches/s, and an fsync takes under a millisecond, so that is at most a fifth of
them: 0.03 of 2.6 cores. Waiting for more batches was [measured before](cost-per-change.md#messages), and cost 3 to 11 ms for 4 %. The file would also tie the logs' compaction, damage and
disk quota together. It pays on disks whose fsync takes several milliseconds, which these machines do not have.

Heartbeats cost only in idle logs: the 0.09 cores above. Merging their messages does not help, since `openraft` still handles one per group. Idle groups would have to stop their timers.
The target of 0.1 cores for an idle cluster also needs cuts that pause, which is the larger part: an empty default cluster with 4 ingest workers takes 0.31.
