# C20: a concurrent `DROP` fails a backup

**Found by** the independent tester of the operator's tools (`backup_fails_on_unrelated_ddl.py`), and by simulator seed 2663 at 0efc66b.

**How it showed.** A dropped table failed the backup with 42P01. A dropped or replaced retained view failed it after 26 s, with a
false message about an ingest worker.

**Cause.** A snapshot hold keeps history, but no dropped collection.

| Option | Verdict |
|---|---|
| Leave the dropped table out | Wrong. A transaction that moves a staging table's rows and drops it would leave them in neither table of the backup. |
| Keep dropped collections while a hold needs them | Right, but changes the removal of tables on every worker, and lets one idle transaction keep a dropped table's disk. |
| **Start again at a later timestamp** | Chosen, with at most 10 attempts. Tables are copied newest first, so a staging table is usually done before its drop. |

A history that DDL has discarded is included as far as it was copied, with a warning, like that of a lagging view.

**Cost.** A backup repeats its work after such a drop.

**Test.** `a_backup_survives_the_ddl_that_ends_a_table_or_a_history` (operations).
