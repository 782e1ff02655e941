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

**Test.** `no_time_is_readable_at_which_an_undated_restore_can_have_been_loading` (disk_format). It edits two fields of 0efc66b's backup, because no fixture comes from a restored deployment.

## The first of two restores

a32ec70 recorded its restores, and its later restores inherited the record. So only a first restore by 0efc66b is missing from the catalog: the second one overwrote its creation times.

**Wrong guess.** That this leaves no evidence. The table's archive has a gap between the first backup and the first restore, and the second backup copies that gap.

**Fix.** The upgrade stores the time below which history has passed through a restore by an earlier release. Below it, a worker refuses a time of a table with 72000 if a gap precedes it,
unless the partition has retracted a row in between. A load only inserts, and no other write is accepted during it, so a retraction proves its end. Views were created after the load.
That history now expires as a whole, since expiry would otherwise remove the gap first. It can stay for one more retention period.

**Cost.** Right answers between the end of the first restore and a partition's first retraction are refused too. For an append-only table, those are all times between the two restores.

**Test.** `a_gap_in_an_archive_reveals_the_first_of_two_restores` (disk_format).

## What no check can detect

Each proof gives two executions that leave equal files, one with a restore and one without. A check reads only those files, so it gives both the same answer, and in the second a refusal breaks `RETAIN HISTORY`.

**A restore by a4d2dbe.** Its `restore_backup` made four kinds of request: `advance_timeline`, which changes nothing if the clock is past the backup; `execute_ddl` with ordinary operations that create the tables;
ordinary commits of upserts; and `execute_ddl` for the views and grants. Let a client create the same tables, upsert the same rows in the same transactions, and create the same views, each in the same cut.
Both executions have the same catalog and the same updates at every timestamp. In both, a strict read at time `t` returned the partial table, as that release's manual said, so `AS OF t` returns what was true.

**A first restore by 0efc66b with no earlier history in the data.** The first backup had none for that table, or it expired before the upgrade. The archive then starts inside the load, without a gap.
Let another deployment create the table at the time of that restore, and insert the same rows at the same timestamps. The two backups differ only in `created_at` and `restores`. The second restore sets `created_at`
of each table to its own time, takes `count` from its target and `first_new_item_id` from `next_item_id`, and adds to `item_id_offset`, which is 0 after a restore into an unused deployment. So the two results are equal.
After a first restore into a used deployment the offset shows that some restore happened, but not whether its load is still within the retained times.

The rest has no script: it needs a restore by a4d2dbe or 0efc66b running, and by the proof its files equal those of a correct run.
