# W43: five small differences in whole rows, grouping sets, `USING` and `mz_now()`

**Found by** the second tester of the clients (`small_sql_differences.py`).

| Symptom | Cause | Fix |
|---|---|---|
| `row_to_json` of a subquery with two equal column names gave 42702. | The expansion named the columns. | It refers to them by index. |
| `jsonb_agg(DISTINCT whole_row)` had another order. | It sorted the objects. | It sorts by the fields. |
| `GROUP BY id, ROLLUP (x)` gave 42803 for a column that `id` determines. | Grouping sets had no dependent columns. | A primary key in every set counts. |
| An inner `JOIN ... USING` of an integer and a `numeric` gave `1` for `1.00`. | It took the left side. | It takes the side without a cast, if equal values of the type can differ. |
| `mz_now() - 900000 < scanned_at` gave 42883. | The difference is a `bigint`. | In a comparison with a date or a timestamp it has the type of `mz_now()`. |

**Rejected.** Taking the right side of `USING` for every type, or changing the type of `mz_now() - 1` everywhere, would make some stored views invalid.

**Cost.** A stored plain view changes at once, and a materialized one keeps its plan.

**Tests.** `whole_rows_merged_columns_and_sort_keys_match_postgresql` and `a_shifted_clock_compares_with_a_timestamp` in `relational`.
