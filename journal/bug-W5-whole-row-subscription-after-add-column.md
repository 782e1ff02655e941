# W5: a subscription with a whole-row reference is wrong after `ADD COLUMN`

**Found by** the tester of the reports (`whole_row_subscription_after_add_column.py`).

**Symptom.** A subscription to `to_jsonb(row)` kept the old keys and missed updates of the new column. Its resume used the new keys, and
retracted rows that the subscriber had never received. The result columns were the same, so no client could notice.

**Cause.** A subscription is a fixed dataflow, but its query is bound with the current columns. Only materialized views were guarded.

**Fix.** When a table of a subscription gains a column, the frontend binds the statement again before it delivers that timestamp. If it has
the same result columns and uses the new column, the subscription ends with 72000. A start before a column that the query uses gives 72000
by the rule of [W4](bug-W4-stale-read-sees-ddl-without-rows.md). Binding again, instead of looking for whole-row references, also covers
`NATURAL JOIN`, `DISTINCT *` and a captured name.

**Left as it is.** A subscription whose own `*` gains a result column continues with all the columns that it was bound with, also inside a
whole-row reference beside that `*`. Its resume has other result columns, which the client sees.

**Cost.** Those subscribers need a new snapshot. So does one whose subquery has an unused `*`, and one that resumes `SUBSCRIBE table` from before the new column.

**Test.** `definition_times::an_added_column_ends_the_subscriptions_whose_meaning_it_changes` in `view_consistency`.
