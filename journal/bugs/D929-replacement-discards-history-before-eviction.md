# D929: After a catalog eviction, the replacement of a worker that is only down deletes the last copy of earlier times

**Found by** a test of the operator's tools, on real processes.

**How it showed.** As [D928](D928-replacement-discards-restored-history.md), for times that preceded the oldest stored catalog version, and without a restore.

**Cause.** The list of gaps omits those times, because a shorter retention can explain them, and a backup must not warn falsely. The workers took the same list as proof that they lacked nothing.

**Fix.** Reports list the certain gaps, and the comparison of the copies counts the possible ones.

**Cost.** If a retention was extended before an eviction, restarted workers wait for one that is down, or for `drain --discard-history`, until the archive covers the whole retention.

**Test.** `a_worker_that_is_down_keeps_the_last_copy_of_restored_times_also_after_an_eviction` (fencing).
