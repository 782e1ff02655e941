# A view's error is part of its state

## Problem

One failing row fails every peek of a view, but two other paths ignored that. `SUBSCRIBE ... WITH (SNAPSHOT = false)`
delivered `count(*) = 2` for a view in which one of three rows divided by zero. A lookup in a lagging view was recomputed
for its key alone, so it succeeded and then failed at the same timestamp. Conversely, a resume could never pass a failed
interval, however short.

## Subscriptions

A stream without a snapshot now starts with the errors at its start time. A view stores those. The errors of the
subscription's own expressions are stored nowhere, so the worker scans for them if an expression can fail.

| Which failures end a subscription | Verdict |
|---|---|
| All | The old rule: no resume gets past one |
| None; progress stalls | An alerting job would look healthy while it delivers nothing |
| Those whose recovery the frontend has not received yet | The outcome depends on the batching of messages |
| Those that were not over at the statement's read timestamp | Chosen: it depends on timestamps only |

The first design only delayed the changes. It would have emitted a progress row at the recovery time, and a resume from
that row starts at a failing time. The sequencer therefore handles spans, and puts no marker inside one.

## Lookups in a lagging view

To know that no row of a general view fails is as much work as maintaining the view.

| Option | Verdict |
|---|---|
| Attribute errors to keys | An error below a join or in a key expression has no key |
| The view's errors at its upper, plus the keys changed since | A paused worker reports nothing, and a busy view changes all keys |
| Recompute only definitions that cannot fail | Exact, but `a + b` and `sum(x)::bigint` can overflow. The benchmark's lagging view has such a cast |
| Also evaluate the others on their whole input, if it is small | Chosen |

The third option was the first guess, until the benchmark's definitions showed how few views it leaves. The whole
evaluation runs the view's dataflow, because a one-shot query skips a failing row that no join needs. It reads its inputs
unfiltered, so the 1 MiB limit also ends the scans on the workers. The limit is an estimate from the benchmark, whose
lagging view reads at most 5,000 rows. The latency was not measured again. The scenario with the expensive query generates
60,000 rows per input row, cannot fit the time budget, and must wait for the view.

## Own writes

| Option | Verdict |
|---|---|
| Inline the definition into the query | Column pruning changes how a top-k breaks ties, so two queries would disagree with each other and with the committed view |
| Add the effect of the writes to the stored rows | Needs the operators' state, which is on the worker |
| Answer each peek of the view from its definition | Chosen: it shares its code with lagging views, and stacked views are recursion |

The first version checked only the stored view for errors. The fault checker then inserted a zero divisor under one key
and read another: the lookup succeeded, and a scan in the same transaction failed. Evaluating every fallible view whole
would have fixed that, but made `sum(a * b)` over a large table unreadable after a write. The lookup instead also evaluates
the keys of the written rows, if the optimizer moves an equality on the key to every written table.
