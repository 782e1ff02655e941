# C142: the archive of a view fills a small disk and stops the writes to other tables

**Found by** the reviewer of the second fix of K19, which caused it (`view_archive_starves_other_table.py`).

**How it showed.** A retained join took 80 of 120 MiB for 100 small updates, and inserts into another table timed out.

**Cause.** Retained changes got three quarters of the space, because checkpoints would keep them otherwise. That holds only for tables.

**Fix.** A view's archive gets no new times once it alone has a quarter. It still copies what a peer has, which readiness needs, and writes its snapshots.

**Cost.** Such a view's archive waits for space, as before. Several large views together can still take three quarters, and so can one whose peers have larger disks.

**Test.** `the_archive_of_a_view_leaves_a_small_disk_to_the_tables` in `resource_limits`.
