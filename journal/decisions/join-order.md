# Join order from keys and statistics

## Problem

At a32ec70 two equality filters estimated any table as one row, and a cross product with one row looked free. A star join of 3,000-row
dimensions then exceeded 1 GiB instead of 2.4 MiB. A variant of TPC-H query 5 took 254 MiB for one order of `FROM` and 7 for another.
Subquery filters ran above all joins (67 against 13 MiB), and unused left joins kept 20 MiB. Each worker also optimized the definition
itself, so two builds could run different operators for one generation.

## Decisions

Alternatives without figures were rejected by argument and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Where is the plan stored? | In the definition | In each generation. Which rows an overflowing join condition sees depends on the order, and streams switch between generations on the promise of equal errors. A better plan therefore needs a new definition. |
| Who measures? | The frontend, with two ordinary peeks | Sketches in the stores, which would add work to every change for a number that is needed once per view |
| What is measured? | Row counts and distinct counts | Selectivities on a sample. They are better for ranges and `LIKE`, but must be stored per predicate, and evaluate a statement's expressions on rows that it may never read. |
| Hidden tables | Not measured | PostgreSQL's way, in which estimates reveal counts to anyone. Here the join order alone would tell a role the relative sizes. |
| The shape for a view | Bushy and greedy | Dynamic programming. With a fixed 30 % for ranges, the estimates are a larger error than the search. |
| Left, semi and anti joins | Inputs of the same graph, each with the inputs that it requires | Always pushing a semi join to its table. That is right for query 18 and wrong for query 21, whose inner joins are far more selective. |
| Queries | Statistics only for aggregates that start with scans | Statistics for all. A dashboard must not wait for a scan, and its plan must not miss a lookup because a table was small once. |

Errors got one new rule: a predicate over several inputs that can reject a value filters as early as possible with its errors ignored, and
raises them only above the last join. A key that can reject a value has no such form, so its join keeps the order without statistics.

## Results

State in MiB at scale factor 0.02 over the written order and up to six random orders of `FROM`. a32ec70 also has the row engine, whose
state is about 1.85 times as large for the same plan, so its column shows the spread and not the gain.

| Query | a32ec70 | Keys and statistics | Keys alone (created before the load) | Statistics alone (no primary keys) |
|---|--:|--:|--:|--:|
| 5 | 11.8 to 17.1 | 5.7 | 5.2 | 12.6 |
| 7 | 16.4 to 18.4 | 5.9 | 3.0 to 5.9 | 5.9 |
| 8 | 12.0 to 12.9 | 7.2 to 7.3 | 6.1 | 7.2 to 7.3 |
| 9 | 15.9 to 18.8 | 8.1 | 8.0 | 8.1 to 8.5 |
| 18 | 38.8 to 43.4 | 9.8 | 9.8 | 9.8 |

The star join now takes 1.0 MiB, the variant of query 5 takes 1.8 in both orders, the subquery filter 11.1 and the unused left joins 0.01.

At scale factor 0.05, statistics took the CPU time of queries 19 and 21 from 0.12 and 0.49 s to 0.04 and 0.21 s, and that of query 2 from 0.02 to
0.09 s with its measurement. These are single runs of a test build on a saturated machine.

The release build of 6a0c79b2, on three cores of a busy VM ([queries](one-shot-operators.md#results-of-the-release-build)):

| The 22 TPC-H views | Result |
|---|---|
| State over seven orders of `FROM`, scale factor 0.03 | A spread of 1.00 for each view |
| State if created on empty tables with primary keys | 0.88 to 1.14 times that with statistics |
| State against a32ec70, scale factor 0.1 | 0.53 in the median. Only q1 (1.26) and q6 (1.16) are larger, and both are below 24 KiB |
| CPU time of the workers for the creation, against a32ec70, three alternating runs beside a compiler | 1.09 in the median, from 0.37 (q18) to 1.54 (q5). The target of 0.5 is missed |

`cpu_seconds` cannot compare the two versions, because that of a32ec70 omits the work at the sources. By it, changes cost 1.04 times as much in the median.

## Wrong guesses

- Statistics were expected to beat keys. On TPC-H they do not: the estimate counts rows, but a side with one row per key costs more per row
  than one with long lists. They matter for tables without keys, and for queries.
- Ties were expected to be harmless. Without statistics, two equal estimates gave query 7 a factor of 1.94. Ties now go by the
  identifiers of the collections, which was added after the table above. No order then changed any of the 22 views by more than 1 %,
  but query 7 always gets the larger of its two plans.
- The many-to-many join was blamed on missing statistics. It was a bug in the keys: a join counted as one-to-many if it had the key of
  any earlier input, even after later joins had repeated that input's rows.

## Next steps

1. A view that was created on empty tables never gets statistics. The coordinator could stage a replacement when they suggest half the state.
2. A cached query keeps its measured order until its plan is evicted.
3. Estimate bytes instead of rows, and add histograms for ranges.
4. `IS NULL` and subqueries in a branch of an `OR` use no index. NULL is often the most common value, and a lookup is not streamed.
