# W11: a running `COPY` is bound again at its end

**Found by** the tester of the clients (`copy_in_progress_rebinds_table.py`).

**Symptom.** If the table was dropped and created with exchanged columns during a `COPY FROM`, the values landed in the wrong columns.
After `ADD COLUMN`, valid input failed with 22P04.

**Cause.** `COPY` takes its snapshot after its input, and resolved its plan only then. That check compares result columns, and it has none.

**Fix.** The start of the `COPY` resolves its plan in the oracle's catalog, and so fixes the table and the fields. Its end still takes the
snapshot and checks privileges, gives 42P01 for another table, and fills an added column with its default.

**Rejected.** A snapshot at the start holds history for the whole input. Fixing the plan of the frontend's own catalog fails a `COPY` that
follows acknowledged DDL from another frontend. An unbounded wait for the oracle loses the property that a `COPY` commits without it, so
the wait ends after 1 s. The `COPY` then starts with the plan that it has, and can fail at its end, but stores no wrong row.

**Cost.** One oracle round before the response that starts a `COPY`, unless its transaction has a snapshot.

**Test.** `changed_plans::a_running_copy_keeps_its_table_and_its_columns` in `view_consistency`.

## A regression that a tester of the fix found

`copy_misses_acknowledged_ddl.py`: after the 1 s, a `COPY` kept a plan from before acknowledged DDL, and gave 22P04 or 42P01 for valid input.
The end of such a `COPY` now also accepts the fields of the widened table, and a new table whose fields have the same names in the same order.

**Left.** For a new table with other fields, the frontend cannot tell whether the DDL preceded the start, and gives 40001. The last release
loaded it by position, which is this bug.

**Test.** `changed_plans::a_copy_that_starts_without_the_oracle_follows_acknowledged_ddl`.
