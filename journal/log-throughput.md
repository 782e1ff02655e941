# The throughput and the CPU cost of a log

## Problem

One log must sustain 500,000 durable changes/s, and checkpoints must not cause latency spikes. The load is
`crates/tidemark/examples/log_throughput.rs`, through a frontend, with three replicas on one disk.

## Where the time went

A profile of a leader at 300,000 changes/s, on a machine at a load average near 60, had two groups at the top: cache
misses in the store's upsert and compaction loops, and the kernel zeroing fresh pages (19 %). The store's changes have
their own journal. In a scaled `host` run with small batches, Raft's threads were the largest consumer (32 % of an
ingest worker), and a fifth of the worker's samples were context switches and wake-ups.

## One Raft thread, and no heartbeat after an acknowledged append

Three alternating runs on an idle 32-core VM, c6eed19 against 42ff9a8. The two changes were measured together, so their
separate gains are unknown.

| | Two threads | One thread |
|---|---|---|
| Leader's Raft CPU, start and 1,000 batches at 200/s | 0.52, 0.59, 0.44 s | 0.35, 0.31, 0.32 s |
| Leader's Raft CPU, 25 s at 500,000 changes/s | 4.3, 7.1, 4.8 s | 3.3, 3.1, 3.0 s |
| Acknowledgment p99 at that rate | 123, 58, 65 ms | 43, 47, 37 ms |
| Closed loop, million changes/s | 1.30, 1.52, 1.53 | 1.51, 1.60, 1.90 |

One thread is safe only because entries are at most 1 MiB (journal/write-protocol.md). With both changes, the COPY of
1.4 million rows that had caused two elections caused none, in one run at a load average of 63.

## Considered and not built

- `openraft` sends each follower an empty append after every commit, which logs do not need. Answering it locally would
  halve their requests, but would also fake an acknowledgment that the leader counts as proof of its quorum.
- Checkpoints that append only new history to the previous one. A checkpoint is due when the log has grown by the size of
  the last one, so rewriting the history at most doubles the bytes written, and a snapshot stays one file.

`--log-thread-priority` is `normal` by default. `batch` lets readers preempt the application of cuts, at the cost of
acknowledgment latency; it has not been measured.
