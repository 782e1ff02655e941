# W61: a whole row and a column of `USING` differ from PostgreSQL under `GROUP BY`

**Found by** the tester of the latest SQL fixes (`grouped_whole_row_and_using.py`).

| Symptom | Cause | Fix |
|---|---|---|
| `to_jsonb(loads)` under `GROUP BY id, ROLLUP (dock)` had a NULL dock in the subtotal. | Each field read the grouping key. | A field that the primary key determines gets a key of its own, which is in every set. |
| `id` of `JOIN prices USING (id)` gave `1` for `1.00` if both sides were grouped, and 42803 if only the right one was. | Grouping knew only the left side. | It reads the side that supplies the value if that is a key, and else the left one, on which stored views can rely. |

**Test.** `whole_rows_merged_columns_and_sort_keys_match_postgresql` (relational).
