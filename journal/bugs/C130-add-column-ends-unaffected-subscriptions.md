# C130: `ADD COLUMN` ends subscriptions whose rows it cannot change

**Found by** a tester of the fix of W72 (`add_column_ends_unaffected_queries.py`). It was a regression of that fix.

**How it showed.** After `ADD COLUMN`, a fetch and a resume gave 72000 for `SELECT c.*, count(id) ... GROUP BY c.cid`, for `LATERAL (SELECT * ... LIMIT 1)`,
for `SELECT * ... ORDER BY id LIMIT 3` with a scalar subquery or a join, and for `sum` or `rank()` as a window over a join.

**Cause.** The binder puts each column that a grouped primary key determines into the group key, so the two plans differed. The test for ties refused
every limit and window that had both a join and an added column somewhere below it.

**Fix.** `subscribe/column_analysis.rs` follows each added column through the plan, and derives functional dependencies from keys, join conditions and groups.

- An added key column that the earlier key columns determine splits no group, and is taken out before the plans are compared.
- Ties are broken by the whole row, from left to right. An added column cannot select other earlier values if the sort columns determine it, if no earlier
  column follows it, or if the sort columns and the columns before it are unique.
- A window whose functions do not depend on the order of peers has no ties.

**Rejected.** Requiring only that the preceding columns determine the following ones: a join makes `1.0` and `1.00` equal, and a subscriber tells them apart.
The optimizer's `find_unique_key` knows one key for each operator, and none of the right input of a join.

**Cost.** One more pass over the plan for each subscriber and migration.

**What stays open.** A limit or window over a join still gives 72000 if its ties reach an added column, even where that column follows the primary key of its table and so
decides nothing, as in `SELECT * FROM customers JOIN orders USING (cid) ORDER BY weight LIMIT 3`. Treating the columns that a preceding key determines as tied would admit it.
That was not tried, because the test of W72 expects 72000 for this form. The script is `add_column_ends_limit_over_join.py`.

**Test.** `an_added_column_that_splits_no_group_and_breaks_no_tie_ends_no_subscription` (view_consistency).

**Closed.** An added column is compared only between rows that agree in all columns before it, so it breaks no tie if those and the sort columns determine it. The analysis now
asks that for each added column. The test of W72 expected 72000 for a table with a primary key, where the refusal was needless. It now expects the rows there, and 72000 for a table without a key.
