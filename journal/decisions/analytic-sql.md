# The SQL that a freight team's views needed

## Problem

27 views that PostgreSQL accepts were refused. Nineteen now work. Recursion, geometry, range types, JSONPath, session values and the clock in a select list give 0A000.

## The clock

`now()` becomes a cast of `mz_now()` after binding, so inlined plain views need no second mode. A temporal filter finds the time at which a comparison changes by
binary search, which needs a function that never decreases.

The wrong guess was that `now() - INTERVAL '1 month'` is one. On 29 March at 23:00 it is 28 February at 23:00, and an hour later 28 February at 00:00. Days do the same
around a change of daylight saving time.

| Option for those | Verdict |
|---|---|
| Move the interval to the other operand | Rejected. It differs from PostgreSQL for three days in some months. |
| Search every quarter of an hour near the crossing | Not built. It takes about 800 evaluations per row instead of 47, and the validation of transactions relies on monotonicity too. |
| Refuse with a hint | Chosen. |

## A temporal FILTER

| Option | Verdict |
|---|---|
| One aggregation per filter, joined by the group key | Not built. It multiplies the state and needs null-safe joins. |
| A new operator that maps by time | Not built. |
| Two copies of each row with a flag, of which the existing temporal filter passes one | Chosen. It is 20 lines, and schedules two updates per row and breakpoint. |

## RANGE offsets

The binder builds `key - offset` as an ordinary expression, so the operator knows no types. Integers are compared as `numeric`, which replaces PostgreSQL's rule that
an overflowing limit is infinite. Such a window evaluates its whole partition at each change.

## Regressions

Deriving the covariance from three variances needs no new state, but cancels when the variables differ in magnitude, as a time and a temperature do. The sum of
products is exact instead, like the other float sums, so all replicas agree and a retraction restores the result.
