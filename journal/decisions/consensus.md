# Consensus: the write-ahead log and the rejoin rule

## Problem

One Raft layer serves the coordinator (hundreds of small commits per second, latency first) and the logs (up to
60 MB/s each). `openraft` 0.10.2 supplies the protocol. It leaves storage and transport open, and does not define what
happens when a member restarts from an old or empty disk.

## Decisions

| Question | Chosen | Rejected, and why (by reasoning; not built) |
|---|---|---|
| Who applies entries? | Raft's state machine only publishes the committed position. Users read the log, and `ReplicatedMachine` is one such user. | A callback from Raft's apply. Tables follow cuts, and a follower would wait one more round trip to learn of a commit that the cut already proves. |
| Storage | Append-only segments of votes, entries and truncations; one thread, one write and one `fdatasync` per batch | An LSM tree rewrites entries that are deleted soon after. A separate vote file needs its own ordering against the log. |
| Replication | One request in flight per follower, of up to 4 MiB | Pipelining, which [came later](write-trips.md). It would hide the network round trip, so it matters only where that exceeds the `fdatasync` time. |
| Heartbeats | A two-thread runtime for Raft, and three connections per peer | Sharing the node's runtime or one connection queues heartbeats behind queries or entries. |
| Write errors | Rewrite the whole batch every 100 ms; a leader transfers leadership | Retrying only `fdatasync` can report success for pages that the kernel dropped. |
| Corruption | Cut the log at the first bad frame and rejoin as with an old disk | Skipping the frame can skip a truncation and splice two histories. |

## The rejoin rule with changing membership

The rule was model-checked for three fixed voters: adopt the peers' highest vote, and support no candidate below their
highest log position (the floor). The implementation needs three additions, which are argued in `rejoin.rs` and tested,
but not model-checked.

- **Whom to ask.** The target membership is unsafe. With voters A, B, C and target A, B, D, a rolled-back A that asks
  only B and D misses an entry that A and C committed. The replica asks the voters of the most advanced reported log.
- **New members.** Asking all voters would make the replacement of a dead member wait for that member. A replica that
  is not a voter needs only a majority.
- **A floor can disappear.** It may name an entry that its holder loses before the `fdatasync`. A replica below its
  floor repeats the query every second.

Each half of the rule was removed in turn. Without the floor, both `rolled_back_member_*` tests fail, one by electing a
leader that lacks committed entries. Without the adopted vote, `rolled_back_member_does_not_follow_a_deposed_leader`
fails.

## Measurements

`cargo run --release -p tidemark-consensus --example measure_commits`: three replicas in one process, loopback, one
shared disk, 2 s per run. The 32-core VM was running compilers (load average 59 to 73), so the figures are noisy.

Batches up to 16 KiB are written into a zero-filled region, so that their `fdatasync` changes no file size. Three
alternating runs with and without that padding:

| Entry size, writers | With padding | Without |
|---|---|---|
| 256 B, 1: p50 | 0.71, 0.73, 0.67 ms | 1.03, 0.67, 0.82 ms |
| 256 B, 1: p99 | 8.5, 10.9, 9.7 ms | 5.6, 11.4, 8.3 ms |
| 256 B, 40: commits/s | 17,771, 15,170, 13,200 | 16,222, 8,973, 8,934 |
| 256 B, 40: p50 | 1.42, 1.54, 1.49 ms | 1.79, 2.57, 2.77 ms |
| 64 KiB, 1: MB/s | 35, 18, 17 | 20, 15, 16 |
| 64 KiB, 8: MB/s | 83, 52, 71 | 62, 66, 45 |

The 64 KiB batches are never padded, so their rows show the noise. Padding lowered the median with 40 writers in all
three pairs and is kept; with one writer the difference is within the noise. One log exceeded 60 MB/s in four of these
six runs, with all three copies on one disk. The limit on an idle machine is not measured.

From closing the leader to the first commit of its successor took 479 to 604 ms in the 24 runs. The election timeout
is 450 to 600 ms. No run had an election before the leader was closed.

## Wrong guesses

- "Once Raft and the writer thread have stopped, the directory is free." The seeded fault test found a snapshot task
  that still wrote files after `close` had released the lock. Closing now waits for snapshot and segment operations.
- "Raft resolves every proposal after a leader change." A deposed leader with a failing disk blocks while it saves the
  new vote, so it reported neither outcomes nor the loss of leadership. The test of an unwritable disk hung in 9 of 11
  runs on two cores, and in none of 16 after the fix. The status now compares Raft's term with the log's vote, and a
  pending append fails one election timeout after its term ends.
- "A commit means that the group has started." It proves only that two members have. One test isolated the leader right
  after the first commits and once found no successor, most likely because the third member still awaited the leader's
  report, as the rule requires. The tests now wait until all members hold an entry before their first fault.
