# C61: an undefined setting fails a query from a branch that is not taken

**Found by** the second tester of clients.

**How it shows.** `coalesce(current_setting('app.override'), current_setting('app.tenant'))` gives 42704 although the first is set.

**Cause.** A query loads its context values as parameters before it runs, with their errors.

**Fix.** Below `CASE`, `coalesce`, `AND` and `OR`, the parameter is NULL and the expression raises the error. Elsewhere it stays a plain
parameter, so a query of an empty table still reports the missing setting.

**Cost.** None.

**Test.** `current_setting_takes_expressions_and_fails_only_where_it_is_evaluated`.
