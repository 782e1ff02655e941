# Fused hash operators instead of differential dataflow

## Problem

The design named differential dataflow for view maintenance and allowed a replacement on a measurement. The
exploratory figures (thousand changes per CPU-second, one view, Zipf keys) already pointed away from it:

| Query | Stock differential | Fused timely operator | Hand-written loop | dbsp 0.349 |
|---|---|---|---|---|
| sum and count | 392 | 1,622 | 1,846 | 248 |
| join, then sum | 344 | not run | 1,792 | 288 |
| min and max | saturated | not run | 665 | 168 |

Differential pays for partially ordered times and readable traces. Here times are totally ordered, a view runs on
one thread, and reads go to a separate multi-version index, so operators need their current state only. Once
aggregates, min/max and top-k are custom operators, timely would contribute only scheduling, at 35 to 65 µs per
idle view and tick in the same experiments.

The targets: twice differential for aggregates and join-then-aggregate, and within twice the hand-written loop for
sum, count, min and max.

## Decision

`crates/dataflow` has its own operators, which pass encoded rows by direct calls. Both alternatives stay in the
repository, in `crates/dataflow/examples/maintenance`, which checks that all three engines emit equal updates at
every timestamp. Differential gets its best stock forms: sums in the diffs with `count_total`, and a hierarchy of
buckets for min and max.

ns per change on an otherwise idle machine, for three seeds, without the filter that all three share (167 to 232 ns):

| Query | Ours | Hand-written | Differential |
|---|---|---|---|
| sum and count | 273, 293, 208 | 167, 159, 108 | 1,340, 1,290, 785 |
| join, then sum | 625, 731, 402 | 89, 120, 73 | 1,880, 2,427, 1,476 |
| min and max | 898, 925, 491 | 656, 665, 386 | 20,078, 18,589, 15,278 |

The hand-written join assumes a static dimension and stores no fact row, so it is a bound and not a competitor.

## The first version missed both targets

On a loaded machine the first version was 3.5 to 4.6 times the hand-written loop for sums, 3.4 to 4.8 times for min
and max, and only 1.5 to 2.9 times faster than differential for the join. Each row below adds one change. The
binaries ran alternately on the loaded machine; figures are the median and range of six runs in ns per change.

| Change | sum and count | join, then sum | min and max |
|---|---|---|---|
| First version | 457 (430-769) | 1,027 (880-1,382) | 3,815 (3,150-4,020) |
| Consolidate the output by hashing, not sorting | 461 (387-687) | 1,141 (932-1,375) | 3,649 (3,329-3,857) |
| `min` and `max` share one accumulator | 461 (285-598) | 1,135 (805-1,504) | 2,367 (1,782-2,515) |
| Their inputs are `i64` words, not encoded rows | 428 (333-547) | 986 (890-1,321) | 1,273 (1,052-1,906) |
| Groups of 32 updates with prefetching | 159 (146-175) | 485 (404-589) | 859 (647-1,096) |

Wrong guess: the sort of the output looked like the obvious cost, and removing it gained nothing measurable. It
stays because it is linear for large snapshots. The profile showed dependent cache misses instead: the bucket, the
entry, the accumulators. The last row replaces `hashbrown` with linear probing, whose bucket address follows from the
hash, and prefetches each level for 32 updates before reading the next. It also stops encoding the group key as a row
for each update; the two were not measured apart.

What is left in a profile of a whole worker is flat. The largest symbol is the ordered multiset of min and max at
5 %, whose tree nodes are not prefetched.

## Skew

- Top-k keeps three ordered tiers (skipped, selected, rest) and moves rows across the boundaries, so a change is
  logarithmic for any limit. Re-reading the first k rows would be simpler, but linear in k. In one group growing from
  1,000 to 1,000,000 rows, a change goes from 277 to 604 ns at k = 10, from 433 to 938 ns at k = half the group, and
  from 156 to 386 ns for min and max.
- A join defers an update with more than 8 partners to the end of the step, where cancelling updates cost nothing
  and insertions precede retractions.
- Window functions with a bounded reach evaluate only the neighbours of a change. `rank` and running totals evaluate
  the whole window partition. Evaluating only the suffix after the change was not built.

## A bug that the random tests missed

Passing rows unconsolidated between joins is correct, but the number of cancelling updates squares at each level of
a chain of self joins. A view with ten correlated subqueries over two rows exceeded the limit of 2^52 copies. The
random plans are three levels deep, too shallow to show it. The builder now consolidates the output of a join or union
before another join or several readers, and a chain of 30 self joins is a test.

## Temporal filters

The first version mapped each row to one interval, which allows only conjunctions. That refuses
`closed_at IS NULL OR mz_now() < closed_at + ...`. The operator now collects the breakpoints of all comparisons and
evaluates the whole predicate once per segment, so any combination works and errors appear at the same timestamps as
in a one-shot query. The extra evaluations were not measured.
