# W53: `current_setting` of a parameter or an expression misses an application's setting

**Found by** the second tester of clients.

**How it shows.** After `SET app.tenant = '7'`, `current_setting($1, true)` is NULL, and `current_setting($1)` gives 42704.

**Cause.** Unless both arguments were literals, the call became a query of `pg_settings`, which lists only the built-in settings, as in
PostgreSQL.

**Fix.** Such a call looks its name up in a new context value, an object of all settings.

**Cost.** A statement with such a call builds that object at each execution. `ContextValue` has a new last variant.

**Test.** `current_setting_takes_expressions_and_fails_only_where_it_is_evaluated`.
