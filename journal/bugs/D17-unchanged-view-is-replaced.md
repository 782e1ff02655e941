# D17: an unchanged `CREATE OR REPLACE` deletes a view's history

**Found by** the tester of the streams (`replace_unchanged_view.py`).

**Symptom.** After `ADD COLUMN` on its table, after an `ALTER` of its options, or in another time zone, the original statement dropped and
created a materialized view. Its history, grants and indexes were lost.

**Cause.** The binder compared the new definition with the stored one, whose plan and environment record every column of each table.

**Fix.** If the text, inputs, columns and cluster are equal, the binder binds that text a second time, in the stored environment and the
current catalog, and compares the two plans. If they differ it compares them optimized, which removes a column that only the `*` of a
subquery includes. Options that the statement specifies are altered in place, and omitted ones stay. A view whose stored plan could not
be loaded is still replaced.

**Rejected.** Ignoring `arity` and `padding` is not enough, because an added column shifts every column of a join's right side. Comparing
only the text misses `DISTINCT *`, `NATURAL JOIN` and literals of another zone.

**Cost.** The statement no longer resets an omitted option, and no longer gives a view the plan of a newer build. `ALTER ... RESET`, or `DROP`
and `CREATE`, do that.

**Tests.** The module `replaced_views` in `access`.

## Faults that a tester of the fix found

**Two regressions** (`replace_ignores_changed_definition.py`). Both bindings folded the present identifier of a `regnamespace` literal, so a view
kept that of a dropped schema. A materialized view with such a literal is now kept only if the new plan equals the stored one.
`RETAIN HISTORY FOR '0s'` counted as an omitted option, and now applies.

**An incomplete fix** (`replace_in_other_zone_drops_view.py`). Every call records its zone, so nearly all plans of two zones differed. The
comparison now ignores the zone of a scalar call or cast that has no `timestamptz` and no record among its types.

**Tests.** New cases in the same module.

## The remaining zones

In another zone, a view was still replaced if it had `generate_series`, a JSON aggregate, or a call on a `timestamptz` or a record that ignores
the zone. That included the usual temporal filter, `mz_now() < at + INTERVAL '15 minutes'`.

The comparison now also ignores the zone of a series or a JSON aggregate without a `timestamptz`, of arithmetic with a constant interval without
days or months, of `extract(epoch ...)`, and of a list of functions such as `AT TIME ZONE` and `date_bin`. The binder records whether any row
constructor has a `timestamptz`. The list names the functions that ignore the zone, so a new function can only cause a replacement, never stale rows.

**Limit.** The test is by call, not by result: `at::date IS NULL` counts as depending on the zone.

**Cost.** None. **Test.** `another_zone_replaces_only_the_materialized_views_whose_rows_depend_on_it`.
