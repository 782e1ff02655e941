# One-shot queries on the columnar operators

## Problem

Views moved to [columns](columnar-operators.md), and queries kept a second `GROUP BY` that worked a row at a time. Against PostgreSQL 15, joins of a million rows
with an aggregate took 4 times as long, and scans 2 to 3 times. A join with an unordered `LIMIT` took 1,071 times as long, and still 14 times as a
[streamed result](streamed-results.md). The target is 3 times for each path and each TPC-H query.

## Changes

The figures are single runs on four cores of a busy VM, in ms. Paths are wall time over a million rows. TPC-H is CPU time at scale factor 0.1, the least of three executions.

| Change | Case that only it reaches | Before | After | PostgreSQL |
|---|---|--:|--:|--:|
| Aggregates run on the views' `Reduce`, and the row version is deleted | 499 groups | 170 | 98 | 75 to 98 |
| | 100,003 groups | 493 | 134 | 329 to 382 |
| That, and a decoding loop for dates | q1 | 440 | 175 | 463 |
| | q6 | 142 | 55 | 73 |
| A join probes linearly, and prefetches 128 lookups at a time | 1 M x 1 M, with the new aggregate | 2,081 | 1,352 | 519 to 539 |
| An unordered `LIMIT` joins a prefix of the scan | 50 rows | 7.2 | 1.2 | 0.5 |
| Chunks of 256 rows are filtered by kernels first, with the loop for dates | q12, on the worker | 147 | 44 | 77 |

An aggregate of 2 to 50 rows on a frontend costs 0.3 to 2 µs more, for building the operator.

## Options

| Question | Choice | Rejected, and why |
|---|---|---|
| The join | Still the pipeline of rows | The views' join, not built. It stores both inputs in slots of 72 bytes, against 48 bytes per row of one input. A dashboard's join of 30 single rows would need the pipeline anyway |
| The prefix of an unordered `LIMIT` | Rows numbered in the order of the scan | A `TopK` without an order. It sorts by bytes, so two pages by `OFFSET` would overlap |
| Parallel scans of one partition | Not built | Aggregates are within the target on one thread. Analysts in a closed loop would take four times the cores |

## Results of the release build

Measured at 6a0c79b2 on three cores of a busy VM. All results equal PostgreSQL's, also those of 24 Nexmark queries and their views.

| Case | Ratio to PostgreSQL |
|---|---|
| Wall time of 29 read paths, the median of three | 0.91 in the geometric mean. The worst are the scan with `LIKE` (3.09) and the join of 1 M x 10,000 rows (2.90) |
| CPU time of TPC-H, the median of five executions | q5 3.0, and 3.2 in a second series. All others at most 1.8 |
| CPU time of TPC-H, first executions in four runs | q3 6.0 to 8.4, q20 3.0 to 5.0. In three runs also q19 4.0 and q5 3.2 to 3.8. The clock has steps of 10 ms, which is PostgreSQL's whole time for q19 and q20 |

The plans of q3, q19 and q20 were suspected wrongly. A first execution also measures the statistics of its tables: q3 takes 523 ms once, and then 46.

Two differences that the fuzzers reported with `CUBE` are errors of PostgreSQL 15. It does not sort `SELECT a FROM t WHERE a = 1 GROUP BY CUBE (a, b) ORDER BY 1`.
And over a view that selects one column twice, its result changes to Tidemark's when `OFFSET 0` prevents the inlining.

## What remains

- q5 looks up `lineitem` by all orders of the year, to save a round trip, although the join with one region then discards most of them.
- The matcher is a quarter of a scan with `LIKE '%text%'`. A substring search was written, but not timed or merged.
- A join encodes each row only for the aggregate to decode it again.
- [C480](../bugs/C480-null-join-keys-are-quadratic.md).
