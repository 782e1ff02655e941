# W91: a statement that failed in a savepoint is not validated against concurrent DDL

**Found by** a tester of the fixes of W45 and W46, as a lead (`probe_transactions.py`).

**How it showed.** A transaction got 42703 for `SELECT note FROM events`, rolled back to a savepoint, and inserted into `audit`. Another session added `note`,
and then found `audit` empty. The first one committed. No serial order gives these results. The same held for a missing table that was then created,
and for 42P07 from a `CREATE TABLE` whose namesake was then dropped. A successful `CREATE TABLE` that `ROLLBACK TO` discarded was not validated either.

**Cause.** A commit depended only on the statements that had a plan. The error of the binder is a read of the catalog too.

**Fix.** The session keeps each statement that the catalog refused while a savepoint was active. A commit with changes compiles them again if the catalog has changed, on top
of the transaction's DDL of that moment, and gives 40001 unless each has the same error. The cut that commits then requires that version of the catalog.
Discarded DDL is checked like the DDL that commits.

**Rejected.** Requiring the version of the failure: any unrelated DDL would abort a long import that skips bad rows. The `plan_version` of a commit, which a
log checks without the coordinator, does not notice a new table.

**Cost.** Such a commit asks the oracle, and the coordinator decides it. Unrelated DDL gives it 40001 only between that request and its cut, or after more than 256
such statements or 1 MiB of their text.

**Tests.** `a_statement_that_failed_in_a_savepoint_must_have_its_error_at_the_commit` and `ddl_that_was_rolled_back_to_a_savepoint_must_still_succeed_at_the_commit` (access).
