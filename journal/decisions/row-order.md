# Row order in a system of multisets

## Problem

`string_agg(...) OVER (ORDER BY seq)`, `jsonb_agg` over an ordered subquery, `ARRAY(SELECT unnest(...))` and
`INSERT ... SELECT ... ORDER BY ... ON CONFLICT DO NOTHING` all sorted by value. PostgreSQL passes rows on in order.
Our plans compute multisets, and a view must be a function of its inputs.

## Options

| Option | Outcome |
|---|---|
| Keep the physical order in the one-shot executor | Not built. A dataflow has no physical order, so views would differ from queries. |
| Number the rows of every ordered subquery with `row_number()` | Not built. One insertion renumbers, and so updates, all later rows of a view. |
| Describe the order by columns, and let each consumer sort | Chosen. An `ORDER BY` keeps its keys, so an index can still provide it. |

The binder derives the order on demand (`binder/order.rs`), and adds ordinals to `VALUES`, table functions, `UNION ALL`
and recursion only then. The executor drops a sort by a single ordinal that it produces in order anyway, which keeps
`SELECT generate_series(1, 1e12) LIMIT 3` and endless recursions with a limit working.

Sibling aggregates are aligned in the optimizer, and window frames in the dataflow operator, so that stored plans get
both fixes.

## Wrong guesses

- "Equal rows need no order." With two equal rows above `generate_series(2, 1, -1)`, the generator got 2, 2, 1, 1.
  An input without a key now numbers its copies.
- "The keys of a window order its output." Peers left in another order than the one in which a running aggregate saw
  them. The window now exports its position. A consumer with sort keys of its own ignores it, because it would make a
  `lag` in a view recompute its whole partition. Reusing the query's own `row_number()` kept the window in plans for
  `WHERE n <= 2`, which should be a plain top-k, so the position is a function of its own that pruning makes constant.
- "Any identifying columns will do as a sort key." For a table without a primary key they include the array, which each
  of its elements then carries: quadratic memory. They are now abbreviated to 28 bytes. The hidden key alone is random,
  so equal tables would have given different results.
- "A copy of a sort column is redundant." Not on the nullable side of a join, and not in grouping sets. The generator
  found the first case in one of 17,892 queries.
- One set of sort columns for each input of `UNION ALL` doubled the columns with each level of stacked views, and twelve
  levels exceeded the 4 MiB of a definition. The inputs now share them.

PostgreSQL 15 loses rows when it joins `SELECT DISTINCT ON (a) a, generate_series(...) ... ORDER BY a` on `a`,
apparently because it takes `a` for unique: with `OFFSET 0` around the query it agrees with us. We keep the rows.
