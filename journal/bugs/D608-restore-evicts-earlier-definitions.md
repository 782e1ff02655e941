# D608: a restore discards the earlier definitions of its backup

**Found by** a test of backups and restores.

**How it showed.** `restore` succeeded. A retained table with a widened column and a replaced plain view then gave 72000 at retained times, for good.

**Cause.** The first step adopts the catalog's history, but the retained relations follow later. The leader saw no hold on that history, and evicted it once it had 256 KiB.

**Fix.** The leader compacts the catalog's history only by holds that it has computed after the end of the last restore.

**Rejected.** A global hold during the restore. Workers would keep every change of the load.

**Cost.** None measurable. The history stays within its limit of 8 MiB.

**Test.** `a_slow_restore_keeps_the_earlier_definitions` (history). It fails on 86331099, and the script passes. A first version paused the ingest worker to delay the load,
which also stops DDL. The test now replaces a file of the backup by a pipe.
