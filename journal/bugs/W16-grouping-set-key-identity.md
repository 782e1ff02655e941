# W16: grouping sets confuse keys, and `NOT IN` ignores the NULL of a constant key

**Found by** the tester of SQL (`grouping_sets_key_identity.py`, `rollup_constant_not_in.py`).

**Symptom.** With `GROUPING SETS ((code::text), (code))` both columns had a value in both sets. `x NOT IN (SELECT 'all' ... GROUP BY ROLLUP (1))`
returned every row.

**Cause.** Keys were matched on bound expressions. There a cast that changes no datum has vanished, and `IS NOT NULL` or `CASE` is a tree whose parts
can equal another key. A select item was recorded as never NULL before it was replaced by its key.

**Fix.** With several sets, a key is an expression with its type, and is matched at each node of the syntax while it is bound (`replace_set_key`).
The old match on bound expressions remains only for an expression that reads an ungrouped column, so every stored view that was valid still is.
All outputs of such a query, and all columns that its keys read, are nullable.

**Rejected.** Comparing syntax would tell `a + 1` from `t.a + 1`. A marker around each vanished cast would not fix `IS NOT NULL`.

**Inner casts.** `n > 1` and `n::bigint > 1` have one type, and were still one key. In a query with several sets, a cast to a wider integer now leaves a
conditional that lowering folds. PostgreSQL treats an explicit cast as equal to an implicit one, so implicit casts get the mark too, except under the operators
that it has for every pair of integer types. The old match ignores the marks, so stored views stay valid.

**Cost.** Binding a query with grouping sets copies each subexpression once. A stored materialized view keeps its old plan.

**Test.** `group_keys_match_whole_expressions_of_one_type` in `relational`.
