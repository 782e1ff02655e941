# The layout of the crates

## Problem

`rpc` held the transport, the messages, their clients and the metadata, and the metadata held the catalog, which was
part of `sql`. So `consensus`, `ingest`, `coordinator` and `dataplane` depended on the parser, and `compute` on the
executor for one call of `optimize`. The rules that join the parts of `timeline` were in their drivers. "A cut at `t`
closes `t + 1`" was written as `+ 1`, `+ 2` or `- 1` in five crates.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How to move 278 files while others edit them | By hand with conflicts; a script that is run again on each new main | The script. Its import rewriter also converts unfinished branches |
| The catalog called the lexer, to rewrite a view's statement after `ALTER` | Move the lexer below the catalog; pass a callback; stop rewriting | Stop: `SHOW CREATE` regenerates that text and never read the stored one. What needs the lexer is in `sql/src/definition` |
| `timeline` needs the catalog for commits and retention, and `catalog` needs `timeline` | Reverse the dependency; copy the inputs on each call; a type parameter and a trait | `CommitDecision<Dependencies>` and `CollectionGraph`. `timeline` depends only on `repr` |
| Types for time | Newtypes everywhere; only where two values meet | `PublishedTimestamp` in selection, floors and retention, which also see the last cut and uppers. `Duration` in retention. `Timestamp` is still an alias of `u64`, and `OracleValue` still names both committed and published cuts |
| The partition cache | `client`; `dataplane` | `dataplane`. It evaluates peeks with the server's code, and the server is a client of its neighbours, so the move would need a cycle or the evaluator in `client` |
| Backoff | A retry library; one async loop; one value type | `timeline::Backoff`. Four of its six users keep the delay in a state machine and have no loop to wrap |

## What the extraction showed

- `selection.txt` expected two timestamps (75 and 90) that no user ever got: the frontend replaced a selection that a
  since bounds with the read timestamp (100). The rule is now in `select_timestamp`, and the cases state the real result.
- Feed order, the cut builder, register agreement, session floors and retention had no unit test of their own.
- Wrong guess: that the catalog was a leaf of `sql`. It used the lexer, the system relations and the binder's row order.
- The golden bytes have a sample of each request and response variant, but only of a few expressions and catalog
  operations. An appended variant fails no test.

## Mechanism counts

The design counted 12, 12, 6, 9, 8, 19 and 130 without stating its rules. These counts apply one rule to both a4d2dbe
and this commit, over the server's crates without tests. Constants were counted by pattern; the rest is
model-labelled from searches of the source. **The aim of half is met only for backoff.** Moving code removes no mechanism.

| Mechanism | Rule | a4d2dbe | Now |
|---|---|---|---|
| Slowness detectors | Has its own threshold by which a peer or a replica counts as slow or dead, and acts on it | 14 | 8 |
| Retention mechanisms | A rule that extends or limits the readable history of a partition | 12 | 13 |
| Ways to coalesce writes | Holds back a message between nodes, so that several share a socket write | 5 | 6 |
| Backoff implementations | Code that doubles a delay | 7 | 3 |
| Retries at a fixed interval | Constants named `(RETRY\|RECONNECT)_(INTERVAL\|DELAY)`, without bounds of a backoff | 13 | 14 |
| Kinds of runtime | A Tokio runtime with its own name; all roles' count as one | 10 | 10 |
| Kinds of thread | One per kind of runtime, plus each other thread name | 22 | 22 |
| Constant durations | A `const` of type `Duration` or named `_MS` or `_US`, without `repr` and rates. A pair or a `Backoff` counts twice | 139 | 147 |

- **Detectors.** In both: node timeout, connection silence, relay timeout, Raft election, slow log leaders, and the write
  route's suspicion. New: the probes of a leader's port. Seven had thresholds of their own and now read them from
  `Pace`, which counts once: lagging partitions, lagging workers, the pace limit, hedges, stream stalls, stream lag, and
  the lag before a recomputation. Their code remains. Deleted: the record of delayed peeks. That gain is the lanes', not the layout's.
- **Retention.** Merged by `RetentionPolicy`: default history, standing holds, snapshot holds, read ranges, subscriptions,
  lagging views, `RETAIN HISTORY`, and the margin of inputs. Local to a node: stream holds, old reads, the history
  budget, the cache's history, and (new) the short history of serving copies.
- **Coalescing.** The connection's buffer, `batch_writes`, `DeferredWrites`, a connection's write delay, the relay's batch
  window, and (new) a gateway's `ResponseBatch`.
- **Backoff.** Peek retries, cache admission, log handover, view rebuilds and conflict retries now share `Backoff` with
  recomputations, which had a fixed delay. Stream stall checks and the checks of a delayed call double a multiple of the
  current pace, and remain.
- **Runtimes.** The role's, `tidemark` (tools), `start-probe`, `raft`, `scan`, `query`, `session`, `handshake`,
  `background`, and `cache` (now `read`).
- **Other threads.** `main`, one without a name in `node/mod.rs`, `metrics`, `wal`, `log-N`, `checkpoint`, `maintenance`,
  `view`, `view-background`, `view-writer`, `view-shard` and `copy`.

Fewer threads need operators that stop after a quota of work (view-scheduling.md). Fewer retention mechanisms need the
workers' local holds to become holds of `RetentionPolicy`. Both change behaviour.

## Counts after the CPU pool, one hold type and shared durations

The same rules, at 5c78ac4. Threads and runtimes are counted as in cpu-pool.md, which leaves out the tools', and retention as in one-hold-type.md.

| Mechanism | a4d2dbe | Now | Half? |
|---|--:|--:|---|
| Slowness detectors | 14 | 5 | Yes. Relays, write routes and slow log leaders now take their thresholds from the pace |
| Retention rules; representations of a hold | 12; 12 | 14; 2 | Only the representations |
| Ways to coalesce writes | 5 | Not counted again | No work was done on them |
| Backoff implementations | 7 | 3 | Yes |
| Kinds of runtime | 8 | 4 | Yes |
| Kinds of thread | 19 | 8 | Yes |
| Constant durations | 139 | 125 | No. `runtime::timing` replaced about 45 by 10, and history on disk, partitions and copies added their own |
