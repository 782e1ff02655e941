# Differential testing against PostgreSQL

## Problem

The binder, the optimizer, the executor and the dataflow operators can each be wrong in combinations that nobody writes
a test for. The reference must share no code with them.

## Design

Random SQL needs one right answer, or every difference is an argument. So a `LIMIT` sorts by all columns, windows
sort by everything that they output, floats are small binary fractions, expressions cannot fail, and a write can
violate only one kind of constraint. Trailing zeros are ignored. The cost is that this suite checks neither numeric scale
nor evaluation errors; TPC-H compares the text exactly.

## Testing the test

The first run found no difference, which says little. Two checks changed the generator.

Only 643 of its 1,794 queries returned a row. Drawing an empty query again, up to four times, raised that to 88 %.

Six bugs were then planted in the planner, one at a time, and the suite ran at its CI size of 12 seeds:

| Planted bug | Differences at first | With the lookup generator |
|---|---|---|
| A constraint crosses a join key in which NULLs are equal | 0 | 2 |
| An anti join's left-only condition becomes a filter | 42 | 72 |
| An index order is used whatever the position of NULLs | 0 | 6 |
| An index is used on a column that was added with a default | 6 | 7 |
| A limit is pushed through an inner join | 0 | 5 |
| An aggregate is pushed to the worker despite own writes | 7 | 4 |

Deep random expressions almost never leave a plain column in `WHERE` and `ORDER BY`, so index ranges and pushed limits
were hardly reached. Now 30 % of the queries are plain lookups and join chains.

## Results

| Run | Compared | Differences |
|---|---|---|
| `random`, 80 seeds, before the lookup generator | 17,735 queries, 9,480 reads of 960 views, 3,955 changes | 1 |
| `random`, 12 seeds | 2,694 queries, 1,440 reads of 144 views, 600 changes | 0 |
| `random`, 480 seeds | 107,287 queries (95,928 with rows), 57,540 reads of 5,754 views, 24,000 changes | 0 |
| `tpch`, scale factor 0.1, 5 timestamps | 110 queries (109 with rows), 220 reads of 22 views | 0 |
| `tpch`, scale factor 0.01, 5 timestamps | 110 queries (109 with rows), 220 reads of 22 views | 0 |

The one difference was an ill-typed statement from the generator, `lag(date, 2, 0)`. Both servers refused it, PostgreSQL
with 42883 and Tidemark with 42804.
