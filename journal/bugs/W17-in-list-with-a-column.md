# W17: a column in an `IN` list changes how its constants compare

**Found by** the tester of SQL (`in_list_with_column.py`).

**Symptom.** For a `real` of 1.1, `rate IN (1.1, 2.2)` was true and `rate IN (1.1, 2.2, id)` was false.

**Cause.** The items got a common type with the operand only if all were constants. PostgreSQL gives one to all items that name no column of the
same query, if there are at least two. Those include subqueries, `count(*)` and columns of outer queries.

**Fix.** The binder decides by the references that an item makes, and converts those items before it compares them. The shape of the plan is unchanged.

**Cost.** A stored materialized view keeps its old plan.

**Test.** `constants_of_an_in_list_have_a_common_type` in `relational`.
