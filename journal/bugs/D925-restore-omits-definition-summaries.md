# D925: The restore of a backup of 86331099 loses the history of replaced views, and can return another column

**Found by** a test of the operator's tools, on real processes without a fault.

**How it showed.** After the restore, and until the next election, `DROP TABLE` of a view's former input or 8 MiB of DDL made its earlier times give 72000. If two of its columns had exchanged
names, a replacement and an eviction made `SELECT a` return `b` for good.

**Cause.** Only a new leader gave the views that an earlier release had replaced their definition summaries. The first DDL after a restore stored the fallback summary instead.

**Fix.** `restore` derives the missing summaries from the backup's catalog, for every format.

**Cost.** None.

**Test.** `a_restore_keeps_the_history_of_a_replaced_view_beyond_an_eviction` (disk_format).
