# W41: aggregates with the same `ORDER BY` pair the values of different rows

**Found by** the second tester of the clients (`literal_template_misaligns_aggregates.py`).

**Symptom.** Two `array_agg` calls with `ORDER BY status = 'late'`, or with the same subquery, put tied rows in different orders.

**Cause.** The optimizer aligns the calls whose sort keys are equal expressions. The literal template gives each literal its own parameter, and each subquery has its own column.

**Fix.** If a sort key has a parameter or a subquery, the binder gives all sorted calls of the query the same tie-breakers.

**Rejected.** Leaving such literals out of the template would not help a driver that sends each value as a parameter. Aligning all calls in the optimizer would change
the rows of stored views.

**Cost.** Each such call stores the columns of all of them. A stored materialized view keeps its plan.

**Test.** `whole_rows_merged_columns_and_sort_keys_match_postgresql` in `relational`.
