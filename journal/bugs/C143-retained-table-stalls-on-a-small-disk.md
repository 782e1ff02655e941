# C143: writes to a small retained table stall with a third of the disk free

**Found by** the reviewer of the second fix of K19 (`retained_table_stalls_with_free_disk.py`). It preceded that fix.

**How it showed.** On 120 MiB, a table of 0.5 MB was rewritten every 0.4 s. Writes timed out for minutes.

**Cause.** A table was archived only every 30 s. Its log and its checkpoints each kept those 70 MB of changes, and left no room for the archive that would free them.

**Fix.** With less than 512 MiB left for history, a table is archived every 5 s, as a view is.

**Cost.** More file writes on such a disk. One that the changes of 5 s fill can still stall.

**Test.** `a_table_on_a_small_disk_is_archived_between_comparisons` in `resource_limits`.
