# The multi-version store

## Problem

Every change is applied to three table replicas and then to about six views, and every read looks up 1 to 30 keys at a
timestamp that is already a few cuts old. Reads come from other threads than writes. The structure must also serve
transactions that stay open for a minute, and resumes from 60 s ago, without keeping a minute of versions per hot key.

## Method

`cargo run --release -p tidemark-dataplane --example dataplane_benchmark store`: one million rows of about 75 bytes,
batches of 500 Zipf(1.0) upserts, the index's since 60 batches behind. Figures are thread CPU time, three alternating
runs per pair, on a 32-core VM with a load average of 75, so only the ratios within a pair mean much.

## Options

| Design | Commit | Upsert, ns/change | Compaction, ns/change | Scan, ns/row |
|---|---|---|---|---|
| A. A vector of versions per key, `hashbrown`, a queue of keys to revisit | d371747 | 1,744 to 2,072 | 748 to 936 | 145 to 223 |
| B. A with a linear-probing index and prefetching in groups | 1774e1a | 1,078 to 1,417 | 452 to 538 | 51 to 77 |
| B again, in the second pair | | 796 to 942 | 329 to 397 | 61 to 67 |
| **C. The current version in place, older ones in an undo log** | 6b531d3 | 227 to 255 | 27 to 30 | 26 to 81 |

Point lookups did not separate the designs: 0.6 to 1.5 µs under that load, including building the result, with three
dependent cache misses (bucket, entry, row).

**Wrong guess.** A's compaction is proportional to the number of changes, so it looked cheap, and B treated its cost as
a prefetching problem. In a scaled `host` run B's `collect_garbage` was still the largest symbol of the compute workers,
17.7 % of their samples, and 8 % of the ingest workers'. By the time a version expires its entry has left the cache, so
each change paid its misses twice, plus two allocations and two frees on different threads.

C removes the second visit instead of hiding it. A superseded version is appended to a per-partition log, and entries
refer to it by sequence number. Expiry moves the log's start; a stale reference is recognized by its number. Only a
deletion or a pinned version touches the entry again. An update overwrites the row in its existing allocation, and the
log doubles as the list of changed keys from which a table's diffs are derived, which removed a sort.

The price is that a read of a hot key walks one record per cut between its timestamp and the present. Strict reads are
one to three cuts old.

## Snapshot holds

When a version expires it is copied to a side map only if a held snapshot lies inside its interval, so one open
transaction pins at most one version per key, however long it lasts. Running scans use the same mechanism and so never
fail halfway.

`tidemark demo --scenario leaks` at 90 views, 600,000 rows, 30,000 changes/s and 4,000 sessions for 130 s, one run each,
with 400 idle transactions spread over 60 s, a stalled view and a paused frontend:

| Resident memory, three workers together | Ingest | Compute |
|---|---|---|
| Without leaks | 2,083 MiB | 826 MiB |
| Pinned versions as structs in a vector per key | 2,749 MiB (1.32x) | 1,287 MiB (1.56x) |
| The same, pinned only after 5 s (see below) | 2,722 MiB (1.31x) | 1,297 MiB (1.57x) |
| **Packed into one byte buffer per key** (67c117e) | 2,599 MiB (1.25x) | 1,027 MiB (1.24x) |

With a snapshot every 150 ms nearly every change of the last minute is pinned, so the bytes per version decide. A struct
took 48 bytes and often a separate row allocation; the packed form takes about 10 beyond the row, and is searched
linearly.

The compute figure includes the stalled view's own state, on a worker that is idle in the other run. Four 30 s
transactions and two resumes after 45 s succeeded, the paused frontend's holds were gone after 5.1 s, and no answer was
wrong.

The first version pinned at once. On 2-core ingest workers at 115,000 changes/s, where checkpoints and slow reads kept many
short snapshots open, pinning and releasing took 30 to 40 % of a core. A snapshot now holds the undo log for its first
5 s, and pins only after that. Its gain on those workers was not measured separately.

Not built: leaving a snapshot unpinned while the changelog covers it. It would save that memory for subscribed
collections, and make every read of a long transaction replay the changelog.

## Reads below the index's since

They undo the changelog. That needs no extra memory and suits `AS OF`, but stale reads behind a lagging view do it for
every lookup: at 4 s of lag it took about 25 % of the compute workers' CPU at `demo` rates. An index on each changelog
batch would still cost one probe per cut of lag. With C, history in the undo log is nearly free to keep, so the host
instead delays the index's since while such reads arrive (`host/old_reads.rs`).

## Retained history on disk

Not built. Checkpoints and view rebuilds load the whole history into memory, so spilling it would let a deployment
accumulate more than it can restart with. A worker throttles writes instead (`history-budget.md`).
