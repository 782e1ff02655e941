# Errors for rows that PostgreSQL never evaluates

## Problem

Subqueries are joins, and predicates move as far down as they can. `CASE WHEN n = 0 THEN 0 ELSE (SELECT sum(w) / n ...) END`
therefore failed, and so did `weight::int > 1` above an `EXCEPT` that removes `'n/a'`. Such a view fails on every read.

## Options

| Option | Outcome |
|---|---|
| Errors as values that are raised when read | Exact, but not built: it changes the row format and every operator, and a failing filter or table function has no value to carry the error. |
| Never push a fallible predicate below a join | Not built. Nearly every function can overflow, so views would store unfiltered inputs. PostgreSQL pushes them too. |
| Filter the domain of the subquery by the guard | Not enough: the optimizer moves an uncorrelated predicate below the join with the domain. |
| A barrier where PostgreSQL has one, and `if(guard, expression, NULL)` inside subqueries | Chosen. The expression reads the outer row, so no rule can move it below the join. |

A barrier passes the predicates that cannot fail even after inlining, so lookups by key survive it. A fallible
constant such as `$1 + 1` passes too and is evaluated unconditionally. Otherwise its error would tell whether a hidden row
passed the other predicates.

Rewrites that cost pushdown apply only to functions that reject ordinary values (`expr/src/failure.rs`). If a possible
overflow counted, `coalesce(x, (SELECT sum(price * quantity) FROM big))` would fetch the whole table.

## Wrong guesses

- Guards around subqueries are not the whole kind. PostgreSQL also merges a simple subquery into its parent, so
  `SELECT CASE WHEN id > 1 THEN x END FROM view` evaluates the view's `s::int` lazily. `optimizer/maps.rs` does the same.
- Guarding `u.id = t.s::int` by the other correlation turned a lookup by primary key into a scan. A comparison of
  `EXPLAIN` for 36 statements before and after showed it. None of them now has another access path or round count. In
  three, a guarded filter or aggregate moved from the worker to the frontend.
- "Cannot fail" is not sufficient below `EXCEPT`: `n::text = '1.0'` kept a `1.0` and dropped the `1.00` that cancels it.

docs/reference/sql.md lists the errors that remain.
