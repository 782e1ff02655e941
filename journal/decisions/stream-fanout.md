# Fan-out of a table to hundreds of filtered views

## Problem

Each view has its own stream, with its filter and projection applied at the source, so that a worker receives only the
rows that it needs. In `host` about 100 views read each feed and a change passes about six of their filters. The fan-out
runs on the thread that applies the log, so its cost also delays every cut.

## Options

`cargo run --release -p tidemark-dataplane --example dataplane_benchmark fanout`: 500 Zipf upserts per timestamp, range
filters on one column that together pass 9.2 diffs per change. Thread CPU ns per change, three alternating runs, on a
32-core VM with a load average of 50.

| Design | 10 views | 100 views | 1,000 views |
|---|---|---|---|
| One evaluator per distinct filter (112ac53) | 1,568 to 1,665 | 10,107 to 13,875 | 71,549 to 87,697 |
| **A predicate index and byte-copying projections** | 385 to 819 | 568 to 1,180 | 1,936 to 2,859 |

The first design costs two cores at 200,000 changes/s, nearly all of it in rejecting rows. Decoding each row once for all
evaluators was the first plan. It was not built, because it keeps the cost linear in the number of views.

The second sorts the constants of each filtered column into segments, each with the list of filters that accept it. One
binary search replaces all those comparisons, which are removed from the filters; what is left is usually a projection,
which copies byte ranges whose offsets are found once per row. Filters without such a comparison still see every row.
The remaining growth at 1,000 views is per stream and per advance, not per row.

Adjacent equal outputs are summed, which cancels an update that changes no projected column. In this benchmark nearly
every update changes one, so it removed under 1 % of the diffs.

## One stream per consumer

Sharing one stream per worker among its views would send the union of their rows and filter a second time. With a stream
per consumer, credit, resume points and failover are independent, so a stalled view or subscriber holds back nobody.
Sharing is recovered where it is free: equal filters are evaluated once, and streams of one connection with equal output
share the bytes of one message.

## Snapshots across a replica switch

Replicas scan in different orders, so half a snapshot from one cannot be completed from another. The client buffers a
snapshot until it is complete and starts again after a switch. That costs the filtered snapshot's size in memory, once;
subscriptions bound it with `--max-result-bytes`.

## Costly expressions

A review found that a stream's expressions ran without limits on the thread that applies the log, so one subscription with
a slow regular expression would stall that log's writes, and one with huge output would overflow the connection that it
shares. Pushing only cheap functions to the source would need a list of them, and would send unfiltered rows for ordinary
predicates such as `LIKE`. The fan-out instead times built-in functions, and evicts a stream that takes more than 2 ms for
a batch to the scan threads, where it catches up from the changelog like any stream that is behind.
