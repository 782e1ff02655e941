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

**Fix.** The same replacement, with those three faults removed (`binder/constant_keys.rs`):

- The binder counts the calls and casts that PostgreSQL declares stable while it binds a key, so it also knows those that it has made literals.
  The list is that of `pg_proc` in 15.18. A key without one is folded. A key with one is matched, now also if it is a literal such as
  `current_database()`, or a lookup such as `'t'::regclass::text`; both used to keep their value in the total.
- The output that stands for the key must have its type and its syntax.
- The results version is 5, so the upgrade plans stored views again, and they equal their queries.

Where the result is not known, a new statement gets 0A000: a key with both a stable call and a conditional, which may discard that call, and a key that the
select list spells differently. A stored view is never refused. A literal key is now also read as a whole key of a window.

A comparison of 4,500 queries with PostgreSQL 15.18 used the built-in signatures, the casts and 14 query shapes. It found a wrong guess, that every `pg_` function is
stable (`pg_size_pretty` is not), and the lookups and window keys above.

**Intended differences.** PostgreSQL can ignore a constant key in `ORDER BY` and `DISTINCT`. For `SELECT DISTINCT current_date IS NULL ... GROUP BY ROLLUP (current_date)`,
15.18 and 18.6 return one of the two values that they return without `DISTINCT`. Tidemark sorts and compares the rows that it has. A key of parameters is matched, as in
a generic plan.

**Cost.** Stored views with such an expression get PostgreSQL's result at the upgrade. The two forms above are refused.

**Tests.** `a_constant_rollup_key_keeps_its_value_inside_an_expression` compares queries and views with PostgreSQL. It replaces the test that asserted the difference.
`a_constant_rollup_key_is_refused_where_its_folding_is_unknown`.
