# W27: DDL that is open across a restore commits with a restored OID

**Found by** the tester of the operator's tools (`open_ddl_survives_restore.py`).

**Symptom.** `BEGIN; CREATE ROLE bob`, a restore, and `COMMIT` gave two roles one OID.

**Cause.** The transaction had reserved its OID, and a restore replaces the counters with those of the backup.

**Fix.** Every DDL transaction has a guard with the number of restores in its snapshot, and fails with 40001 after another one.
Keeping the reservations instead is impossible, because restored objects must keep their OIDs.

**Cost.** One guard per transaction.

**Test.** `concurrent_ddl::ddl_that_is_open_across_a_restore_does_not_commit` in `access`.
