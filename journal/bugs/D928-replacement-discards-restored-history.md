# D928: The replacement of a worker that is only down deletes the last copy of a restored history

**Found by** a test of the operator's tools, on real processes.

**How it showed.** A restore left its history on two workers. One lost its disk while the other was down for 15 s. The running workers passed `/readyz` and replaced the absent one, which returned and
deleted its files. `gap_count` stayed 0, and a backup gave no warning.

**Cause.** The rule of [D789](D789-replacement-discards-last-history-copy.md) waits if a copy has a gap. Gaps were counted from the relation's creation, which a restore sets anew. A worker that had received no upload also
counted as complete until its next comparison.

**Fix.** Gaps count from the first time of the restored history, which a restore now stores for tables too. If an earlier release has not stored it, the times before the archive count as
[possible gaps](D929-replacement-discards-history-before-eviction.md). Every worker compares its archives at the end of a restore.

**Cost.** Ingest workers with archives fail `/readyz` for about a second after a restore.

**Test.** `a_worker_that_is_down_keeps_the_last_copy_of_restored_times_also_after_an_eviction` (fencing).
