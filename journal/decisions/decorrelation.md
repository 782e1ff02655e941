# Subqueries without correlation

## Problem

A dataflow cannot run a subquery once per outer row, so the plan that executors share has no correlated references.
The binder has to remove them, for any shape and depth.

## Options

| Option | For | Against |
|---|---|---|
| Positional columns with an outer level in each reference | One tree | Every rewrite renumbers columns, and `ScalarExpr` needs variants that no executor may see |
| Statement-wide column identifiers, lowered to positions at the end | Correlation is just "reads a column it does not define"; `ScalarExpr` is reused unchanged | A second relational tree |

Only the second was built. The same tree gives key inference by functional dependencies, without tracking
projections.

## The three lowerings

1. If only filters are correlated, they move into the join condition. `EXISTS`, `IN` and a scalar subquery by key
   become one join. A select list that can fail blocks this, because it would see rows that the filter removes.
2. A lateral function or select list is applied directly to the left row.
3. Everything else is computed for the distinct values of its free columns and joined back, with NULLs equal.

`NOT IN` is one keyed anti join, plus one keyless anti join for each nullable operand. The textbook condition
`(a = b) IS NOT FALSE` has no key and would be a nested loop.

None of the alternatives was timed. `crates/sql/tests/statements/plans.rs` fixes the join counts and keys.

## Wrong guesses

- **Equal values are not interchangeable.** The distinct values of the free columns merge `1.5` and `1.50`, but
  `(SELECT outer.n::text ...)` tells them apart. For `numeric` without a scale, floats, intervals and JSON, the domain now
  includes the text of the value. Key inference has the same trap, so a computed column depends on the row's identity
  and not on its operands.
- **Recursive queries are correlated in practice.** I refused them, and asyncpg's type lookup has one. The recursive term
  is now a lateral query over one row of the previous iteration, which reuses lowering 3. That is valid only for terms
  that distribute over union, so the binder refuses the others.
- **Two outer joins for a correlated aggregate.** One padded the empty groups and one joined the result back. With 10 such
  subqueries over a table of two rows, a view never hydrated: multiplicities inside the dataflow passed 2^52. The binder
  now lifts the select list above the join and emits one outer join.
