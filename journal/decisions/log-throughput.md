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

One thread is safe only because entries are at most 1 MiB (journal/decisions/write-protocol.md). With both changes, the COPY of
1.4 million rows that had caused two elections caused none, in one run at a load average of 63.

## Checkpoints

The first version synced every 2 MiB but never paused, and read the file again for its checksum. It wrote 380 MB in 0.7
to 1.9 s on the idle VM. On 2-core ingest VMs it took 46 % of a core, mostly to allocate page cache, and starved the
application of cuts. Four changes followed: the writer pauses three times as long as it works, releases its cached pages
after each sync (as the write-ahead log now does), computes the checksum while it writes, and writes all rows before any
history so that its pins end early. It now writes about 100 MB/s. The gain of each change is not measured.

With and without checkpoints, alternating, at 500,000 changes/s on a machine at a load average of 15 to 26, the
acknowledgment p99 was 69, 41, 91 ms and 73, 30, 190 ms. The noise exceeds the effect, so the absence of spikes is unproven.

## Overload

A leader lets 8 MiB be uncut and 128 MiB wait, and refuses the rest. In one run on the same machine, 3,000 closed-loop
sessions got 1.04 million changes/s with 8,319 failed batches, between 1.13 and 1.18 million for 128 sessions before and
after. The queue then adds about 2 s of latency; `--max-queued-write-bytes` trades that against refusals.

## Considered and not built

- `openraft` sends each follower an empty append after every commit, which logs do not need. Answering it locally would
  halve their requests, but would also fake an acknowledgment that the leader counts as proof of its quorum.
- Checkpoints that append only new history to the previous one. A checkpoint is due when the log has grown by the size of
  the last one, so rewriting the history at most doubles the bytes written, and a snapshot stays one file.

`--log-thread-priority` is `normal` by default. `batch` lets readers preempt the application of cuts, at the cost of
acknowledgment latency; it has not been measured.
