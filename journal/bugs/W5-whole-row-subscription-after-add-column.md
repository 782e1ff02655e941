# W5: a subscription with a whole-row reference is wrong after `ADD COLUMN`

**Found by** the tester of the reports (`whole_row_subscription_after_add_column.py`).

**Symptom.** A subscription to `to_jsonb(row)` kept the old keys and missed updates of the new column. Its resume used the new keys, and
retracted rows that the subscriber had never received. The result columns were the same, so no client could notice.

**Cause.** A subscription is a fixed dataflow, but its query is bound with the current columns. Only materialized views were guarded.

**Fix.** When a table of a subscription gains a column, the frontend binds the statement again before it delivers that timestamp. If it has
the same result columns and uses the new column, the subscription ends with 72000. A resume from before that column gives 72000
in the same case. Binding again, instead of looking for whole-row references, also covers
`NATURAL JOIN`, `DISTINCT *` and a captured name.

**Left as it is.** A subscription whose own `*` gains a result column continues with all the columns that it was bound with, also inside a
whole-row reference beside that `*`. Its resume has other result columns, which the client sees.

**Cost.** Those subscribers need a new snapshot.

**Test.** `definition_times::an_added_column_ends_the_subscriptions_whose_meaning_it_changes` in `view_consistency`.

## A regression that a tester of the fix found

`add_column_ends_unaffected_subscriptions.py`: a subscription ended with the error of the second binding, as for `*` in one side of a `UNION`,
and with 72000 for an unused `*` of a subquery. It now continues if its text no longer binds, and a column counts only if a scan of the
optimized plan reads it. Asking a dataflow for its sources failed for a plan with parameters. The test above has the new cases. [W4](W4-stale-read-sees-ddl-without-rows.md) describes the resume.
