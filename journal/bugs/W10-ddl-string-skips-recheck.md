# W10: a string commits although other DDL changed the effect of its DDL

**Found by** the tester of the clients (`ddl_string_skips_recheck.py`).

**Symptom.** `DROP TABLE IF EXISTS`, `CREATE TABLE IF NOT EXISTS` and an unchanged `CREATE OR REPLACE VIEW` committed together with rows,
after another session had changed the same name. The result was that of no serial order.

**Cause.** The check before the commit used the transaction's own snapshot, as in [X3](X3-ddl-commits-with-revoked-privilege.md). A
skipped statement sent nothing to the cut, and `IF EXISTS` ignored an identifier that had vanished.

**Fix.** The binder records what each name that it looks up means, in every schema of the search path up to the match, and whether a
schema, role or cluster exists. The cut checks these conditions, also those of a skipped statement. The same mistake was in
`GRANT ... ON ALL TABLES IN SCHEMA`, in generated index names, and in a plain view whose table gains a column; all have guards now.

**Left as it is.** The options of an unchanged materialized view have no guard. The frontend's second binding sees a concurrent
`ALTER` of them, except in the time until the cut.

**Cost.** A transaction with rows and only skipped DDL is decided by the coordinator, like one across logs. One that changes nothing
still needs no cut.

**Tests.** `concurrent_ddl::a_string_fails_if_concurrent_ddl_changes_its_effect` in `access`, and
`the_guards_of_a_statement_fail_once_it_would_have_another_effect` in `sql`.
