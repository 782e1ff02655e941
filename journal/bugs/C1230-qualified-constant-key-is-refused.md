# C1230: the fix of W92 refuses rollups that were right

**Found by** a test of the fix of [W92](W92-constant-rollup-key.md), of which it is a regression.

**How it showed.** A report that chooses its dimension with a condition on literals got 0A000 if only the select list qualified a column of the key, or if the
discarded branch had a stable call such as `to_char(day, 'YYYY')`.

**Cause.** The output had to repeat the exact syntax of the key, and every stable call made the folding of a conditional unknown.

**Fix.** The comparison ignores the qualifiers of columns. A stable call counts only if its operands are constants, because no other can decide a condition in either system.

**Cost.** None. A constant key that compares rows is still refused inside an expression, because PostgreSQL folds only some of those.

**Test.** `a_constant_rollup_key_keeps_its_value_inside_an_expression` (relational).
