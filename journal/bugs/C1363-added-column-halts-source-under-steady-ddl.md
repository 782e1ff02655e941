# C1363: one added column halts a source while steady DDL outdates the snapshots of another table

**Found by** a test of the fix of C1032, of which it is a remainder, on real processes.

**How it showed.** One table had a `regtype` column, and a session kept replacing a temporary table. After `ADD COLUMN` on another table, none of 100 rows arrived in 25 s.

**Cause.** The check at the snapshot's position adopted the column, so nothing could be queued before a later position. The check there discarded the snapshot, and the column with it.

**Fix.** A snapshot also adopts the definitions of the other tables, from the description at its own position. A column that is added during a snapshot discards only that one. **Cost:** none.

**Test.** `snapshots_commit_while_steady_ddl_outdates_each_one` now adds a column. It fails without the fix.
