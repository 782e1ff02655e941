# W7: `AS OF` a time during a restore returns a partly loaded table

**Found by** the tester of the operator's tools (`restore_exposes_partial_tables.py`).

**Symptom.** After a restore of 200,000 rows, reads at times during it counted 0, 39,144 or 87,694 rows.

**Cause.** A restored table is readable from its creation, which precedes the transactions that load it.

**Fix.** The last step of a restore records the interval since the backup in the catalog. `AS OF` and `SUBSCRIBE` give 72000 inside it, and a
stale read starts after it. A later restore inherits the intervals, because its backup copies the partial history.

**Rejected.** Moving `created_at` to the end of the restore changes what the workers hold, and is overwritten by the next restore.

**No fix is possible for restores by earlier releases,** once their last step has left the coordinators' log. The catalog has the start of such a restore, as
`created_at`, but not its end, and history keeps its load as ordinary inserts. A restore of 200 rows in two transactions, and a restore of 100 rows
followed by a user's insert of the others, leave the same catalog and history. The time between the two is wrong in one and right in the other. Refusing
all times up to the upgrade would destroy the retained history of every restored deployment. The times expire with the retention.

**Cost.** A new field in the stored catalog and in the protocol.

**Test.** `definition_times::no_time_during_a_restore_is_readable_in_that_deployment_or_a_later_one` in `view_consistency`.
