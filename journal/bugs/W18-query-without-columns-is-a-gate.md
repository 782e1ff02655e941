# W18: a filter moves into a shared `WITH` query

**Found by** the tester of SQL (`empty_select_list_gate.py`).

**Symptom.** A condition on a view also removed the row that its `EXISTS (SELECT FROM ... UNION SELECT FROM ...)` looked for.

**Cause.** The optimizer pushes conditions into the left input of a gated join, and took every binding of a `DISTINCT` without columns for a gate.

**Fix.** A binding is a gate only if every reference to it is the bare right input of a semi join under a barrier. The binder reads a user's subquery
through a `Distinct` or with a condition, so no query has that shape.

**Rejected.** A marker in new plans would leave the stored plans of materialized views wrong. Workers optimize those, so they are corrected too.

**Cost.** None.

**Test.** `a_query_without_columns_is_not_a_gate` in `relational`.
