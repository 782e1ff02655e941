# W92: an expression over a constant key of a rollup differs from PostgreSQL

**Found by** the expression fuzzer of the third tester of the clients, and by the author of the fix of W88.

**How it showed.** `coalesce('', x) IS NULL` is true in the total of `ROLLUP (coalesce('', x))`, and is false in PostgreSQL. So it is for
`1 + 1`, `upper('a')` and a `CASE` with a constant condition. 0efc66b has the same results.

**Cause.** PostgreSQL folds constants before it matches expressions with keys, and matches no constant. Tidemark does that only for literals.

**A wrong guess.** PostgreSQL's result contradicts its manual: one row shows the key as NULL and `key IS NULL` as false. Version 18 reworked
grouping sets, so it seemed likely to have changed this. But 18.6 gives the results of 15.18 for these keys.

**A fix that was reverted.** After binding, a key that folds to a literal was replaced with it, except where it was a whole output, sort key or
window key. Folding during binding would have merged distinct keys with one value, and so changed `GROUPING`. That gave PostgreSQL's result
for the keys above, but changed results that had been right:

- Tidemark records no stability of functions, and an approximation by names and types folded keys that PostgreSQL does not fold:
  `convert_to('a', 'UTF8')`, `current_schemas(false)`, and what the binder has made a literal, such as `current_database()`.
- A cast without effect was taken for the key, so the key itself was not NULL in the total of `SELECT upper('a')::varchar, upper('a')`.
- After an upgrade, `coalesce(upper('eu'), 'total')` lost its label in queries and plain views, while a stored materialized view kept it.

**What remains.** A fix needs the stability of every function and cast, kept through binding, and
must keep stored views equal to their queries. `GROUPING` labels a total in the same way in both systems.
The difference includes a cast without effect, such as `upper('a')::varchar`. Also, `ORDER BY 1 + 1` and `DISTINCT ON (1 + 1)` over
`ROLLUP (1 + 1)` use the key, which PostgreSQL 15 ignores.

**Closed as documented behaviour.** PostgreSQL 15 gives the same value under another plan, so this is no wrong answer. docs/reference/sql.md describes it under "Results that depend
on the plan", and `relational::plan_dependent_results` tests that behaviour.
