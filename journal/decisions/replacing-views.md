# Replacing a view under its dependents

## Problem

Changing one view meant dropping and creating its 449 dependents. That stalled dashboards for 4.7 s, lost their grants and ended every subscriber.

## Options

| Option | Verdict |
|---|---|
| New identifiers for the view and all dependents, hydrated in the background, and an atomic swap of names | Not built. It keeps "an identifier determines its rows", and nothing large happens at the switch. But every replacement rebuilds 450 views, keeps the old 450 for as long as a subscriber may resume, stores a new snapshot of each archive, and takes two snapshots for every subscriber. |
| Each consumer's stream subtracts a snapshot of the old generation from one of the new | Not built. Each direct dependent would process twice its input, whatever the difference is. |
| The old generation emits the difference as its last change | Not built. It has to read all of the new generation at `T`, on the path of every dependent. |
| A second dataflow inside the serving replica | Not built. It cannot change the stages, the key of the store or the cluster. |
| A new generation that has the old rows before `T` | Chosen. Two generations still have the same changes wherever both have any, so peeks, streams, caches, copies and archives needed no change. |

The price is memory during the hydration: the old generation, the copy of its rows, the new operators and the difference. And a difference of most rows is one large
timestamp for the dependents.

Staging is only an optimization. The coordinator switches in the cut that commits the DDL whether or not a staged generation exists, so an expired lease, a lost
session or an input of the same transaction costs a wait and no answer.

## What assumed that a definition never changes

| Assumption | Now |
|---|---|
| A view may pass any time that its inputs have passed | It waits for the cut of that time. A worker that loses the feed stops its views, also the idle and the constant ones. |
| A view's rows have its arity, so an identity stream needs no transformation | Views always project their inputs. A subscriber reopens its stream when a view gains a column, which keeps its fast path. |
| A key and `NOT NULL` hold at all times | A dataflow relies only on those that never changed, because it can be rebuilt at any time. Losing one plans the readers again. One-shot queries use those of their timestamp. |
| A view is unchanged if its base tables are | The replacement revises all dependents. A version of 4 numbers each keeps their plans out of the catalog's history. |
| Inputs have lower identifiers | A depth-first order. Holds also extend over former and staged inputs, which can form cycles. |
| A view that cannot be planned has the upper `MAX` | It runs a plan that raises the error. |

A transaction cannot drop a former input with the replacement: the ingest worker closes its streams at `T`, possibly before the old generation has `T - 1`.

## Measurements

One run each, with a development build on three cores of a busy machine: a view of 20,000 rows with an index, retained history, 30 dependents, four subscribers
and a writer, replaced in a loop for 40 s. A replacement of a materialized view took 0.5 to 2.6 s. The case of 450 views has not been measured.

| Run | Replacements | Errors | Read p99 before | Read p99 during |
|---|--:|--:|--:|--:|
| No faults | 35 | 0 | 7.3 ms | 6.2 ms |
| A compute worker killed every 7 s | 34 | 0 | 5.3 ms | 6.1 ms |

## Renames

| Option | Verdict |
|---|---|
| Rewrite the dependents' texts at each rename | Not built. A swap of schemas would store every plan again, and a wrong rewrite would change answers. |
| Keep the text, store the identifiers behind its names, and rewrite only for display | Chosen. A renamed input is printed with its former names as aliases, which needs no deparser. |

`CHECK` texts are rewritten at the rename, since all their names are columns of one table.

## Wrong guesses

- That only the binder uses `NOT NULL`. The optimizer does too, so it would have removed the query that validates `SET NOT NULL`, and a running view would have
  miscounted after `DROP NOT NULL`.
- That a cluster without workers never hydrates, which the test of cancellation used. It shares all workers.
- That the stages of a staged generation could choose their own start, as other pending ones do. Its output starts at a fixed time, asked them for an earlier one, and
  waited 5 s for a replay that waits for hydrations. The simulator found it in 2 of 10 seeds.
- That a staged generation needs only the serving definition. It replays held history at once, and recorded the times of earlier definitions as lost. The third
  replacement within the archive's 5 s then left a gap in retained history: 3 of 14 seeds.
- That the generation of an expired lease could be cancelled one cut later. The same review took it for a repartition and switched to the uncommitted
  definition. One seed of the simulator found it, with a clock jump. A lost frontend would do the same, but the checker abandons a schema after an unknown outcome.
