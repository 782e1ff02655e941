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

## Restores by earlier releases

The end of such a restore is unknown, but it has a bound. 0efc66b created the tables, loaded them, and only then created views and indexes and allowed other DDL. The upgrade
therefore refuses the times from the first restored table to the first other item, or to the upgrade if there is none. That refuses some right answers, and gives no wrong one.

a4d2dbe restored with ordinary DDL and writes, and left no mark. Its clients could read the partial tables while it ran, so `AS OF` returns what a strict read returned then.
A second restore by 0efc66b or a32ec70 overwrote the creation times of the first, which leaves no evidence of that one.

**Test.** `no_time_is_readable_at_which_an_undated_restore_can_have_been_loading` (disk_format). It edits two fields of 0efc66b's backup, because no fixture comes from a restored deployment.
