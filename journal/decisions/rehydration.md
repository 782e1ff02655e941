# Rebuilding a view: the present first

## Problem

A lost view must answer again within 5 s at 1 million input rows. A subscribed view also owes 60 s of history, and one
with `RETAIN HISTORY` owes more. Starting at the view's since, as the first plan did, would replay all of that before
the first current read: at 200,000 changes/s, up to 12 million changes for a snapshot of 4 million rows. That design
was rejected on this arithmetic and not measured.

## Decision

The live dataflow starts 5 s before the published timestamp. That covers the subscribers, downstream views and parked
reads that were live at the failure. A second dataflow replays the older history at low priority, and its updates are
prepended to the changelog. This relies on the determinism of the operators: both dataflows must agree at the seam.
A test compares `AS OF` reads before and after killing both workers of a stack of views.

Two consequences needed their own rules:

- If a view and its input are rebuilt together, the input may start later than the view, which would then wait for the
  input's whole history. A view that waits for its snapshot checks its inputs' sinces every 200 ms and starts again at
  a later one.
- A memory limit is not a function of the inputs, so it cannot be an error update. A downstream view that switched from
  a healthy replica to the failed one after that update would miss changes and see no error. The failed replica first
  only stopped, and reads then hung without a cause. It now refuses requests with the error.

## Measurement

`benchmarks/rehydration.py` kills a worker under load and reads all its views. Each gap includes the supervisor's
restart delay of 1 s.

| Input rows, changes/s | Views on the worker | Gaps (s) |
|---|---|---|
| 1 million, 50,000 | 38 | 3.68, 2.03, 1.72, 1.74 |
| The same, on a machine at load 53 | 38 | 2.78, 3.56, 1.90 |
| 4 million, 200,000 | 37 or 38 | 4.89, 6.71, 4.90 |

In the logs of the loaded run, most views received their snapshots after 0.9 to 1.0 s and spent 0.01 to 0.3 s in the
operators. The bottleneck is therefore the transfer: each view scans its inputs separately on the ingest workers.

## Shared scans

A profile showed why each scan is slow. The snapshot is 5 s old and the indexes reach back 0.6 s, so every scan first
undoes over 4 s of changes in a hash map, and then looks up each row in it. That was about half of the scan threads' time,
and it is the same for all views, which start at one timestamp.

Streams that one node opens within 10 ms now share scans. There is one scan per scan thread, not one in all, so that
streams with cheap scans and large outputs are never slower than before. The transfer of most views fell from 0.7 to 0.8 s
to 0.25 to 0.4 s. The binaries ran alternately, with `--interval-seconds 7`:

| Run | Separate scans, gaps (s) | Shared scans, gaps (s) |
|---|---|---|
| 1 | 1.79, 1.89, 1.57 | 1.69, 1.64, 1.74 |
| 2 | 1.60, 2.35, 2.06 | 1.84, 1.69, 1.93 |
| 3, on a machine at load 63 | 1.78, 3.71, 5.23 | 7.22, 3.79, 8.03 |
| 4 | 1.68, 1.93, 1.91 | 1.58, 1.57, 1.51 |

With [parallel snapshots](parallel-snapshots.md) and all other changes of that day, the gaps at 4 million rows fell from
4.92 and 5.18 s to 3.15 and 2.68 s, in one run each.

The cost is the delay: a lone snapshot of 30,000 rows or more starts 10 ms later. A subscription to 50,000 rows took 34
to 40 ms instead of 24 to 33 ms.

Sending the negated changes instead of undoing them was rejected without being built: every view would process the
5 s of changes twice. Of the remaining gap at 1 million rows, 1 s is the restart delay, and about 0.2 s the operators.
