# W7: `AS OF` a time during a restore returns a partly loaded table

**Found by** the tester of the operator's tools (`restore_exposes_partial_tables.py`).

**Symptom.** After a restore of 200,000 rows, reads at times during it counted 0, 39,144 or 87,694 rows.

**Cause.** A restored table is readable from its creation, which precedes the transactions that load it.

**Fix.** The last step of a restore records the interval since the backup in the catalog. `AS OF` and `SUBSCRIBE` give 72000 inside it, and a
stale read starts after it. A later restore inherits the intervals, because its backup copies the partial history.

**Rejected.** Moving `created_at` to the end of the restore changes what the workers hold, and is overwritten by the next restore.

**Still open.** A deployment that an earlier release restored has no interval once that step has left the coordinators' log.

**Cost.** A new field in the stored catalog and in the protocol.

**Test.** `definition_times::no_time_during_a_restore_is_readable_in_that_deployment_or_a_later_one` in `view_consistency`.
