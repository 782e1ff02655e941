# Batches as slices of the receive buffer

## Problem

A review counted about 25 copies of a change before any view sees it. A connection also kept the buffer of its largest frame
until it was closed.

## Copies, counted by reading the code

User-space copies of an upsert's bytes. The store is counted as it was before its cells were packed.

| Stage | Before | After | What remains |
|---|--:|--:|---|
| Frontend | 7 | 7 | The `COPY` input, the row, two batches that are each built and then trimmed, the send buffer |
| Leader, before Raft | 3 | 1 | Records into an entry |
| Raft, per follower | 2 | 1 | The send buffer |
| Write-ahead log, per replica | 1 | 1 | The frame |
| Applying the cut, per replica | 4 | 3 | The store, and the diffs, which are built and then trimmed |
| Stream, per view, of the projected columns | 5 | 3 | The batch, built and then trimmed, and the send buffer |
| **From the client through one follower to one view** | **21** | **15** | |
| All three replicas and one view | 34 | 25 | |

## Options

| Option | Verdict |
|---|---|
| Messages that borrow from the buffer | A lifetime in every message type, and batches outlive the read that brought them |
| A `serde` deserializer of our own that hands out `Bytes` | Needed twice, for `postcard` and for MessagePack |
| **A thread-local variable names the buffer, and a field opts in** | One attribute per field, for both formats |
| Always share | A stalled subscriber's 1 MiB of 100-byte batches could pin 300 MiB of buffers |
| **Share a string that is at least 1/32 of its allocation** | Bounded. A stream also copies its backlog beyond 32 KiB |
| Vectored writes instead of the send buffer | Not built, after the result below |

The first version gave Raft's payloads the same ratio. That was wrong: a log's cache is limited by payload bytes, so the
short entries of a quiet log would have pinned the frames of its busy neighbours. A payload must fill half of its allocation.

## Result

Two clusters ran side by side at 125,000 changes/s, one with sharing switched off (`cost-per-change.md` has the setup). In five runs,
the ingest workers took 5.79 to 6.05 µs per change with sharing and 5.85 to 5.99 without, and the compute workers 13.9 to 14.3 and
13.6 to 14.2. **Sharing saves no measurable CPU time.** A batch of 1,000 changes has 80 KB, so one copy of it costs about 0.01 µs
per change. The copies that mattered were those of single short rows, and the count above does not distinguish them.

It is kept for large frames, which no longer exist twice while they are decoded, and whose buffer is released with the last batch.
