# X4: DDL in an open transaction switches off the check of a `REVOKE`

**Found by** the tester of the guards (`revoke_bypass_with_own_ddl.py`).

**Symptom.** After an acknowledged `REVOKE`, an open transaction wrote the table in a statement that also needed one of its own grants,
read it through a view that it created, and saw a hidden value in the error of a cast.

**Cause.** A statement was checked in the latest committed catalog, which lacks the transaction's DDL. So the check was skipped whole if
the statement needed that DDL, and it skipped relations that this catalog does not have. Barriers and redaction used the snapshot.

**Fix.** The check applies the transaction's DDL, with its guards, to the latest catalog, and checks every privilege there. If that DDL
no longer applies, the statement fails with the error of the commit; otherwise a name conflict would switch the check off again. A
statement that reads a view over a table which has become hidden gives 40001, because its plan has no barrier.

**The same mistake elsewhere.** A `REVOKE` on a plain view followed by its replacement or its `DROP` also hid the revocation, because the
old identifier was gone. A replaced view is now checked by its successor's grants, and a dropped one gives 42P01.

**Cost.** While a transaction of a role that is no superuser has DDL and other DDL has committed, each of its statements copies the catalog
and applies that DDL again. The 40001 and 42P01 above are new errors.

**Test.** `revocation::no_ddl_hides_a_revocation_from_an_open_transaction` in `access`.

## Faults that a tester of the fix found

**A regression** (`subscribe_in_transaction_after_replacement.py`). `SUBSCRIBE` and `AS OF` run in the current catalog, but the check used the
transaction's plan, and gave 42P01 for a replaced materialized view. They now skip it, since their own binding checks the current privileges.

**An incomplete fix** (`replaced_view_hides_owner_revocation.py`). The owner of a replaced view was checked for the successor's inputs, although
the statement runs the predecessor. It is now also checked for the inputs at the snapshot. A dropped input of another owner gives 42P01.

**Test.** `revocation::an_open_transaction_is_checked_for_the_definitions_that_it_runs`.
