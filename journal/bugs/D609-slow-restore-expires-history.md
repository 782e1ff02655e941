# D609: a slow or resumed restore discards the retained history of tables

**Found by** a test of the operator's procedures.

**How it showed.** A restore with a retention of 20 s was interrupted, and run again after 22 s. It succeeded, and 3 s later the table gave 72000 for the times of the backup.

**Cause.** Restored history expired one retention after the creation of its relation, and tables are created before their rows are loaded.

**Fix.** It counts from the stored end of the restore, for tables and views, and nothing expires while the restore is incomplete.

**Cost.** The files stay for as much longer as the restore took.

**Test.** `restored_history_expires_one_retention_after_the_last_step` (history). It fails on 86331099, and the script passes.
