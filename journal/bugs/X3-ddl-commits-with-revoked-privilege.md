# X3: DDL in one string commits with a revoked privilege

**Found by** the tester of the open leads (`ddl_string_after_revocation.py`).

**Symptom.** A role sent `BEGIN; <slow query>; <DDL>; COMMIT` as one string, and lost its privilege during the query. The DDL
committed: a demoted superuser made itself superuser again, and a former owner dropped a table.

**Cause.** Only the frontend checked privileges again, by binding the statements in the oracle's latest catalog. That answer is cached
until the client sends more input, so in a string it was the transaction's own snapshot. The cut checked only that the role exists.

**Fix.** The binder records each fact that permits a statement as a `CatalogCondition`: superuser, ownership, and the privileges on a
schema or an item. They precede the statement's operations as `CatalogOp::Require`, so the cut checks them in the catalog at its position.
The frontend also asks the oracle anew before it binds again, which gives the statement's own error in all but a short window.

**Rejected.** A new oracle answer alone leaves the time until the cut open. A guard on the catalog version with a retry in the frontend
closes it, but admits one DDL transaction per cut, and each refusal of a transaction with rows takes 2 s to expire.

**Wrong guess.** The new guard was at first refused during a restore like any other operation, which failed `CREATE CLUSTER` there. An
existing test showed that.

**Cost.** A new variant in the coordinators' log, a few conditions per statement, and one more oracle round for DDL in a block.

**Tests.** `concurrent_ddl::a_string_does_not_commit_ddl_with_a_revoked_privilege` in `access`, and
`the_guards_of_a_statement_fail_once_it_would_have_another_effect` in `sql`, which checks the guards without the frontend.
