# W21: `EXECUTE` converts through text, and two settings have other values

**Found by** the testers of SQL and of the clients (`execute_argument_casts.py`, `session_value_differences.py`).

**Symptom.** `EXECUTE p (2.0)` for an integer gave 22P02, and `1.1::real` for a `float8` missed its row. `statement_timeout = 1500.0` was 25 minutes.
`SELECT set_config('app.x', ...), current_setting('app.x')` returned the old value.

**Cause.** The binder does not know the target of `EXECUTE`, and cast each argument to text. A duration that was not an integer was read as an interval,
whose default unit is the second. The session applies `set_config` after the query.

**Fix.** The plan keeps the type of each argument, and the session applies an assignment cast. Any number without a unit is milliseconds.
`current_setting` reads the arguments of the `set_config` calls before it in the select list.

**Rejected.** Running the query again after each `set_config` fails for a setting that does not exist yet.

**Not covered.** For a built-in setting, whose canonical form only the session knows, that `current_setting` gives 0A000. One in `WHERE` or inside a view
still reads the value from the start of the statement.

**Cost.** An argument without an assignment cast, such as `text` for an integer, now gives 42804, as in PostgreSQL.

**Test.** `execute_and_settings_convert_values_as_postgresql_does` in `relational`.

**Test of what is open.** An expected failure in `tests/known_issues`: `sql_answers_differ.py` with `setting_in_where`.
