# Errors of subqueries that no row needs

PostgreSQL runs a subquery only when a row needs its value. Tidemark joins with it, so it could raise errors that PostgreSQL skips. A guard
column already made most expressions of such a subquery conditional. It could not reach join keys, the plans of views and `WITH` queries,
or a subquery whose outer query has no rows.

| Option | Result |
|---|---|
| Carry errors as values up to the join | Every operator, key encoding and aggregate would need a new kind of datum. |
| Correlate every subquery with its outer rows | An uncorrelated aggregate would leave the workers, and a view would store its whole input, also in the usual case without any error. |
| A gate: a semi join with a relation that has one row while some outer row needs the subquery | The same cost, but it can be applied selectively. Chosen. |

The binder adds a gate where the user wrote a guard and an expression that rejects values stays unconditional. That holds for views too.

For the other cases, a query first runs its usual plan. If that fails with a data error, it runs again with a gate on every subquery.
A query that succeeds pays only for building the second unoptimized plan. A materialized view has no second attempt, and gates on all
its subqueries would cost memory in every view that multiplies two integers. So a view can still show such an error, until the row changes.
