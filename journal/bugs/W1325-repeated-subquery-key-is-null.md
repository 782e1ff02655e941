# W1325: a subquery that is written in two grouping sets is NULL in the rows of the second

**Found by** a comparison of generated queries with PostgreSQL 15. Earlier releases have it too.

**How it showed.** `GROUPING SETS (((subquery), kind), ((subquery)))` gave NULL for the subquery in the subtotals. `GROUPING()` and windows over it were wrong too.

**Cause.** Keys were compared after binding, and each binding of a subquery has new columns. So the copies were two keys, and the select list read the first.

**Fix.** With several grouping sets, a key with a subquery that repeats the syntax of an earlier key is that key. Copies with another spelling remain as [W1328](W1328-respelled-subquery-key-is-null.md).

**Cost.** Stored views with such keys get PostgreSQL's result at the upgrade, which plans them again for results version 5.

**Test.** `a_subquery_in_several_grouping_sets_is_one_key` (relational).
