# C1321: a correlated subquery that is a key of every grouping set gives 42803 inside an expression

**Found by** a comparison with PostgreSQL 15 of 570 generated queries, after a lead from [W1231](W1231-window-ignores-subquery-key.md).

**How it showed.** With `GROUP BY (subquery), ROLLUP (a)`, `(subquery) IS NULL` and `count((subquery)) OVER ()` gave 42803.

**Cause.** With grouping sets, a subquery inside an expression is evaluated again, as in PostgreSQL 15. That needs the columns which it reads, and they are not grouped.

**Fix.** Such an expression reads the key if every set has it, and no key that a set omits shares a column with it. Every row of the group then gives the key's value.

**Not changed.** If a set omits the key, PostgreSQL 15 evaluates the subquery for an arbitrary row of the total. No answer can be known, so that remains 42803, and the reference states it.
It also states that a second result column with the same subquery is NULL in the total, where PostgreSQL 15 has that arbitrary value. Following it would refuse queries that have the standard's answer today.

**Cost.** None.

**Test.** `a_constant_rollup_key_keeps_its_value_inside_an_expression` (relational).
