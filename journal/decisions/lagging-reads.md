# Strict reads of a lagging view

## Problem

A strict read at `t` waits for every view that it reads. With a paused worker that wait has no bound: in
`tests/lagging_reads.rs`, a read that no step covers runs until its timeout.

## Decisions

**Recomputation races the peek instead of replacing it.** Taking strictly the first step that applies fails for a
paused worker. Step 1 applies when the base tables are idle, but the worker answers nothing. The summary also reports
the worker only after three missed publications, and reads sent before that would wait for the whole pause. So the
peek is always sent, and step 3 starts at once for known laggards and after 20 ms for the rest.

**Not for small lags.** The first version recomputed every view that the summary listed. In a profile of a healthy
cluster on a CPU-starved machine, `mark_unchanged` and `find_program` appeared: views that were a few ticks late
were planned for recomputation, which adds load exactly when CPU is short. Immediate recomputation now needs a lag
of 100 ms. The gain of this was not measured separately.

**Stale reads need it too.** A stale read chooses a time below the view's upper, so the first version sent a plain
peek. A paused worker cannot answer that either, and every read paid the 20 ms delay: p50 24.2 ms. Treating a
worker that is far behind as a whole as unable to answer brought it to 2.6 ms.

**Keys travel beside the peek.** Encoded keys cannot be decoded, and the definition needs values. Carrying values in
every peek would tax the normal path, so the executor passes a closure that rebuilds the round with them.

**Ties.** A recomputed answer must equal what the view later holds, also where SQL allows several answers. Recomputation
selects all columns of the view, so each top-k sees the same columns as in the dataflow, and it pushes no limit. A test
compares nine such definitions while the worker is paused and after it resumes.

The end-to-end test of step 1 found two bugs. A read that was sent before the summary listed its view never took the
step and waited for the whole pause; a delayed call now checks again, at doubling intervals. And a replica that was still hydrating read at `upper - 1`, below its
since, and returned 72000 right after `CREATE MATERIALIZED VIEW`. Such a peek now stays parked.

## Measurements

`tidemark demo --scenario NAME --clusters 3 --view-clusters 2 --workers-per-cluster 1 --coordinators 1
--ingest-workers 1 --seconds 20`: the `demo` load, one run each, on a shared 32-core machine at a load average of 60 to
80. Milliseconds, p50 / p99. No answer was wrong and none of these reads failed.

| Scenario | Strict dashboard with the view | Stale dashboard with the view | Other dashboards | `SELECT 1` |
|---|---|---|---|---|
| `lag-pause` | 2.7 / 9.4 | 2.6 / 8.6 | 1.5 / 7.3 | 0.6 / 3.6 |
| `lag-five-seconds` | 3.1 / 25.1 | 3.2 / 24.6 | 2.2 / 10.4 | 0.8 / 4.9 |
| `lag-query` | 10.0 / 25.9 | 9.7 / 28.5 | 1.6 / 11.7 | 0.6 / 6.3 |

Strict reads meet their 50 ms. The worst run, of an earlier commit at a load average of 120, had p99 93 ms in `lag-query`. Reads of the whole view
returned within 5,046 ms of a 5 s pause, or timed out with the view's name.

Stale reads miss their 10 ms in two scenarios. In `lag-five-seconds` a pause starts every 6 s, and the reads before it is
detected pay the 20 ms delay. In `lag-query` the view falls more than 10 s behind, beyond the history of the other
views, so the read moves to a newer time and recomputes the key, which generates 60,000 rows.

Wrong guess: the `lag-query` latency was first blamed on undoing changes in the store, which was a quarter of the
workers' profile. Keeping versions for those times did not change it.

## At `host` scale

`benchmarks/sweep.py` with the three scenarios; the table is in `docs/benchmarks.md`. A first attempt on the shared machine
was useless: the undisturbed p99 was 659 ms at a load average of 74. `nice` did not help, because the kernel divides the
processor between sessions first.

**Remember a lost race.** In `lag-five-seconds`, every keyed read between the start of a pause and its report in the
summary paid the 20 ms delay: about 100 ms of every 6 s, which is more than 1 % and so sets the p99. A frontend now
remembers for 200 ms that a partition lost to its recomputation. The keyed p99 is 18.0 ms at `host` scale with the change,
against 25.1 ms at `demo` scale on a busy machine without it. The two were not timed alternately, so the only firm
result is that the p99 is now below the delay itself.

**Recomputation ran at the sessions' priority.** A profile of `lag-query` showed expression evaluation as the top function
of the threads named `session`. The pool used `spawn_blocking` of the session runtime, whose threads compete equally with
those that answer small queries. It now has its own threads at batch priority. This showed no gain: the other dashboards' p99
was 4.3x the undisturbed one before and 4.5x after, in one pair of runs each, the second on a noisier host. It stays because
the workers' scans use the same priority. The main cause of this miss is not found.

**Parked reads pin versions everywhere.** In `lag-pause` the other dashboards' p99 is 6 to 7 ms for the first 6 s, and
10 to 14 ms from the tenth second on. In a scaled-down profile the workers' `maintenance` threads went from 230 to 1,879
samples in 3 s between these two phases, with `PinnedVersions` on top. The parked sessions hold a snapshot at nearly every
timestamp of the last 11.5 s, and a hold covers all collections, so every worker pins and later releases nearly every
version. Packing the pinned versions brought it to 1,291 samples. The remedy that remains is a hold that names its
collections once its statement has waited for a while.

Wrong guess: the pins were first blamed on stale reads that choose the since of another input. A change to
`select_timestamp` was built before it turned out that the frontend already moves such a read to the read timestamp.

## Why an expensive view slowed everyone

The cause was not the view. A profile by thread showed the workers' scan threads in `Selection::matches_row`, for about two cores: stale reads had begun after the index's since
had passed their timestamp, so each of their 29 lookups undid the changelog in between and decoded every key in it. The extra cores saturated the machine in the second with
twice the write rate.

| Change | Compute cores above the run without lag |
|---|---|
| `read` holds, so that stale reads stay at the lagging time past 10 s (55113ac) | 4.5 to 5.1 |
| A hash per changed key, built by the first lookup that undoes a batch (72ffa8f) | 1.8 to 2.0 |
| Shortcuts into version chains (bfd8c22) | 1.9 to 2.0, in runs that lag by 23 s instead of 15 s |

One of those cores is the view itself. The shortcuts lowered the stale p99 from 13.0 to 15.4 ms to 10.9 to 14.7 ms, in runs that were not alternated.

Options that were not built: a second copy of each input that follows the lagging time, which needs a copy per lagging view and is too large for big inputs; and skip
pointers in the undo log, which cost every write 8 bytes per row for a rare read.

## Parked statements and their holds

Snapshot holds scoped to collections would put 30 lists of 1,000 timestamps into every compaction command. Keeping all versions whenever snapshots are dense would cost about 2.6 GB
on `host`. A range hold per collection is one number, and the changelog exists anyway. It is renewed instead of counted, so 4,000 statements need no registry. With a worker paused
throughout, the other dashboards' p99 no longer rises after the sixth second: 3 ms throughout, where c3abb49 goes from 5 to 8 to 11 ms.

A `serializable` read now takes a cached copy's upper as its view's upper, if that is less than 150 ms old. Before, each pause cost stale reads the 20 ms hedge delay until the summary
reported it. Their p99 with 5 s pauses went from 10.9 ms in one quiet run to 6.2 to 8.2 ms.

`docs/benchmarks.md` has the alternated runs. What remains beside an expensive view is 1.4 to 1.6x, from 3.4 more cores on a machine that is nearly full at peak.
