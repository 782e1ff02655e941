# W92: an expression over a constant key of a rollup differs from PostgreSQL

**Found by** the expression fuzzer of the third tester of the clients, and by the author of the fix of W88.

**How it showed.** `coalesce('', x) IS NULL` was true in the total of `ROLLUP (coalesce('', x))`, and is false in PostgreSQL. So it was for
`1 + 1`, `upper('a')` and a `CASE` with a constant condition. 0efc66b has the same results.

**Cause.** PostgreSQL folds constants before it matches expressions with keys, and matches no constant. Tidemark did that only for literals.

**A wrong guess.** PostgreSQL's result contradicts its manual: one row shows the key as NULL and `key IS NULL` as false. Version 18 reworked
grouping sets, so it seemed likely to have changed this. But 18.6 gives the results of 15.18 for these keys.

**Fix.** After binding, a key that folds to a literal is replaced with it, except where it is a whole output, sort key or window key.
Folding during binding would have merged distinct keys with one value, and so changed `GROUPING`. Calls that PostgreSQL declares stable
are not folded.

**Cost.** Such a key can no longer label a total through `coalesce`; `GROUPING` can.

**Still open** (`stable_rollup_key_is_folded.py`). Tidemark records no stability of functions, so
`constant_keys.rs` approximates it by names and types. It never folds a cast of a date, a timestamp, an interval, a record or an array,
a function of a `timestamptz`, or a parameter, and it does fold what the binder has made a literal: `current_schema()`,
`current_database()` and a cast of a literal. A key that only contains such a literal had PostgreSQL's result before the fix.

**Test.** `a_key_that_folds_to_a_constant_keeps_its_value_inside_an_expression` (relational).
