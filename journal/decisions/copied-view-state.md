# Copying a view's state from a replica

## Problem

Every move, restart, second lane and split scanned the view's tables. On 39 machines, 15 splits took the ingest machines to 6.9 of 8 cores while
the compute machines used 2.9, and nearly all dashboards failed ([the reconciler](reconciler.md)). A view with subscribers scanned its tables a second
time for its history. A current replica already had all of it. The target was a move five times as fast as a recomputation, at 10 million rows.

## A consistent copy of state that keeps changing

Only the last option was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Stop the source during the export | Seconds without progress on the only current replica |
| Clone the state, and export the clone | Twice the memory, and the clone is itself a long pause |
| Copy on write: a step first exports each key that it touches | The first design. In a join with a dimension, one cut touches nearly all keys, so it exports everything in one step and buffers it |
| Export each key at its own time, and let the target skip input by key | An operator's input is the output of earlier ones, whose keys have other times |
| **A cursor over hashes, and forward each operator's input for the keys behind it** | Chosen. It needs only that a key's state is a function of the sum of its input, which replicas rely on already |

The cursor follows hashes, not slots: a join removes and adds a key within one step, and compaction renumbers all slots. The price is a random access
per entry, which is prefetched. The copy ends at the source's present, so the target has almost nothing to catch up with.

The rows need none of this, because the store has versions. They are a pinned scan and the later changes.

| Question | Choice | Rejected |
|---|---|---|
| What identifies the layout of state? | A hash of the sources of `dataflow` and `expr`, from a build script | A version constant. Forgetting it gives wrong answers, and no golden test can pin tables with random seeds. The cost is that most rolling upgrades recompute one lane |
| How are entries encoded? | `serde`, required of every keyed operator | Opting in, with which a new operator silently loses its copies |
| A key with huge state | The export fails above 32 MiB, and the view is recomputed | A second cursor inside each container. A global top-k or `min` over millions of rows is therefore not copied |
| Which state belongs to a range? | A pass over the graph follows the hashed columns into every key and the output | Storing each row's range hash, two bytes per row that a rollup by another key still cannot use |

## Wrong guesses

- The exporter closed its connection after the last part. A heartbeat then reset it, and the target lost the unread tail. Only a large copy on
  real sockets showed that: the simulator and the small tests passed, and the fallback hid it.
- A view accepted an export only while it waited for input. A saturated one never did, so each range of its split first waited for the timeout of 30 s.
- The ranges of an overloaded view inherited its backlog with the copy, and never caught up. A split now copies only a source without lag.
- A split excluded sources on the target's own worker, like a move. Half of the ranges were recomputed.
- Charging a move's export to its source made a busy worker keep all its views. A move for uneven load now charges only its target.
- A new leader took copies of unmeasured ranges for free and started all. It now estimates those as snapshots.

## Checks

The operators' harness keeps replacing each dataflow by its copy, with random chunk sizes between random steps. The simulator finds the planted bugs
`export-drops-schedule`, `import-forgets-errors` and `split-keeps-all-rows`. `start-before-snapshot` now uses repartitionings, because a restarted replica takes no snapshot.

A bug that dropped the forwarded input was missed by ten simulated runs, and is not kept. Most likely no step falls inside the copy of so small a view. So that
path relies on the harness, and on the tests of real processes, which write during their copies.

## Measurements

`benchmarks/view_copy.py --rows 10000000`, a release build on a 32-core VM at a load of about 90. Only one run of one view completed: a join of two tables of 10 million rows.

| | Seconds | CPU seconds of the compute workers |
|---|--:|--:|
| Computed | 31.5 | 11.6 |
| Copied | 15.7 | 9.6, for both ends |

**That is twice as fast, so the target of five times is missed.** The durations are mostly waits for a core. With 5 million rows, an earlier build exported in 2.9 s
what it computed in 7.9. An update and a read during the copy took 31 ms at the median and at most 135. The ingest worker used 2.4 s in both phases: for the
snapshot in the first, and for the benchmark's updates in the second, so this run does not show its relief.

## Next steps

- Profile the copy, which was not done. The target probably spends most on what a recomputation also does: hashing each key and each row, and page faults.
  With the source's hash seeds it could fill its buckets in order, and the store could be copied by pages.
- A cursor inside large keys, and one pass of the source for all ranges of a split.
- The reconciler still estimates every split as a snapshot.
