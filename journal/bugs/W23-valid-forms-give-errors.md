# W23: valid query forms give other rows or errors, or never end

**Found by** the tester of SQL (`supported_forms_with_errors.py`).

| Symptom | Cause | Fix |
|---|---|---|
| `(SELECT ... LIMIT 1) ORDER BY` sorted after the limit, and `(... LIMIT 2) OFFSET 1` gave 42601. | Outer clauses joined the inner query only if that had none. | They join it unless it has the same clause. |
| `GROUP BY a AND b HAVING a AND b` gave 42803. | `HAVING` was split before its keys were matched. | It is split afterwards. |
| `HAVING n + 1 IN (subquery)` under `ROLLUP` gave 42803. | The operand had moved into the subquery. | The fix of W16. |
| A `FULL JOIN ... USING` column gave 42803 if both sides were grouped. | It is a column of its own. | An ungrouped one is replaced by its `COALESCE`. |
| `DISTINCT`, `LIMIT`, `UNION` or a window in a recursive term gave 42P19. | The term is evaluated for each row of the previous iteration. | Such a term reads all those rows at once. |
| An endless recursion under `WHERE` and `LIMIT` never ended. | A filter dropped the limit. | The recursion counts the rows that pass the filter. |
| A materialized view stored its creator's `current_schema`. | The binder folds it to a constant. | A new view gives 0A000, also through a plain view. |
| Such a recursive term gave 0A000 in a correlated `WITH` query. | The working table mixes the rows of all outer rows. | The term filters it by its own outer row, and is decorrelated like any subquery. |
| An endless recursion under a join and `LIMIT` never ended. | The executor completes each input of a join. | The query joins ever longer prefixes of the recursion until the limit is full, as `ORDER BY ... LIMIT` over a join does. |

**What stays.** A prefix has 2 to 262,144 times the rows of the limit. Only the outermost `LIMIT` of a query without volatile functions ends a recursion through a join.
PostgreSQL's manual (7.8.2.2) promises less: it says that `LIMIT` usually does not end a recursion that is joined. The recursion then ends by the timeout or the memory limit.

**Cost.** A stored plain view with `(... LIMIT n) ORDER BY` now gives PostgreSQL's rows. A finite recursion whose join has fewer rows than the limit runs up to five times.

**Tests.** `less_common_query_forms_give_the_rows_of_postgresql`, `group_keys_match_whole_expressions_of_one_type` and
`a_materialized_view_cannot_depend_on_the_search_path` in `relational`.
