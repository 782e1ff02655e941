# W40: an undefined setting fails a query from a branch that is not taken

**Found by** the second tester of the clients (`unevaluated_setting_fails_query.py`).

**Symptom.** `coalesce(current_setting('app.override'), current_setting('app.tenant'))` gave 42704 although the first setting was defined.

**Cause.** The executor fetches all values of the session before it starts, and raised the error of each at once.

**Fix.** Under `CASE`, `COALESCE`, `AND` or `OR`, the binder reads the setting with `missing_ok` and adds the error as an expression.

**Rejected.** Deferring every such error would make `tenant = current_setting('app.tenant')` succeed on an empty table, and make it a fallible predicate for the optimizer.

**Cost.** Such a guarded expression now counts as fallible.

**Test.** `execute_and_settings_convert_values_as_postgresql_does` in `relational`.
