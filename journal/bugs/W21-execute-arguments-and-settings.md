# W21: `EXECUTE` converts through text, and two settings have other values

**Found by** the testers of SQL and of the clients (`execute_argument_casts.py`, `session_value_differences.py`).

**Symptom.** `EXECUTE p (2.0)` for an integer gave 22P02, and `1.1::real` for a `float8` missed its row. `statement_timeout = 1500.0` was 25 minutes.
`SELECT set_config('app.x', ...), current_setting('app.x')` returned the old value.

**Cause.** The binder does not know the target of `EXECUTE`, and cast each argument to text. A duration that was not an integer was read as an interval,
whose default unit is the second. The session applies `set_config` after the query.

**Fix.** The plan keeps the type of each argument, and the session applies an assignment cast. Any number without a unit is milliseconds.
`current_setting` reads the arguments of the `set_config` calls before it in the select list.

**Rejected.** Running the query again after each `set_config` fails for a setting that does not exist yet.

**A built-in setting** has a canonical form that only the session knows. Its `current_setting`, as a whole item after a `set_config`, is now also applied by
the session, row by row. Inside a larger expression it still gives 0A000.

**`current_setting` in `WHERE` or in a view** reads the value from the start of the statement. That stays, because PostgreSQL has no single answer: the function is
`STABLE`, so a plan may evaluate it once. For two rows with the name `old`, PostgreSQL 15 returns one row of
`SELECT set_config('application_name', 'new', false) FROM clients WHERE name = current_setting('application_name')` with a sequential scan, and both, as Tidemark
does, with an index scan.

**Cost.** An argument without an assignment cast, such as `text` for an integer, now gives 42804, as in PostgreSQL.

**Test.** `execute_and_settings_convert_values_as_postgresql_does` in `relational`.
