# W1231: a window key that repeats a subquery key of grouping sets is not NULL in the total

**Found by** a test of the fix of [W92](W92-constant-rollup-key.md). Earlier releases have it too.

**How it showed.** With `PARTITION BY (subquery)` over `ROLLUP ((subquery))`, the total joined the partition of the other rows. A correlated subquery gave 42803.

**Cause.** With grouping sets, a subquery is evaluated again, as PostgreSQL does inside an expression. But it matches a whole window key with the group key.

**Fix.** `bind_window_key` does so too, at no cost.

**Test.** `a_constant_rollup_key_keeps_its_value_inside_an_expression` (relational).
