# W120: the check of an unknown outcome reports a missing table, which then appears

**Found by** an independent test that ran the documented check for each kind of DDL, with the only witness paused.

**How it showed.** The `COMMIT` of `CREATE TABLE n` gave 40003 with a deadline. In another session, `TABLE n AS OF` that deadline failed with 42P01 at once, and a
second later the table existed. A column of `ADD COLUMN` gave 42703. Queries of `pg_namespace`, and of dropped or recreated tables, were right.

**Cause.** The execution waits for a future `AS OF` and resolves the names again. A statement whose first compilation fails never gets there.

**Fix.** After an undefined table, column or schema, `prepare_statement` evaluates the `AS OF` clause alone. If that time is in the future, it waits and compiles once more.
The cost is that a misspelled name in such a query is reported only at that time.

**Limits.** `Parse` does not know the value of `AS OF $1`, and a transaction with a snapshot has fixed its catalog. Both still fail at once, since [W651](W651-portal-and-outcome-check.md) with 55000.

**Test.** `a_check_at_the_deadline_resolves_the_names_that_the_commit_creates`.
