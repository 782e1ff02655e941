# C619: a replacement that does not fit commits anyway

**Found by** a test of schema changes, with a view of 120 MB on a worker of 400 MB.

**How it showed.** The statement succeeded, and all reads then gave 53200 for 13 s.

**Cause.** The staged partition took any failure of its stream of the old rows for "the old view has stopped", and approved the commit. The failure was its own lack of memory for that snapshot.

**Fix.** Only the leader approves, from the old generation's own reports ([C618](C618-stuck-view-cannot-be-replaced.md)). Every exceeded limit of a staged partition fails the statement.

**Test.** `live_changes/stalled_views.rs`, `a_replacement_without_memory_for_the_old_rows_leaves_the_view_serving`. It uses `--total-view-memory-limit-bytes`, because the outcome under `--memory-limit-bytes` depends on timing. On 86331099 its statement hangs. No deterministic test covers the failure of the stream itself.

**Cost.** None.

**Remainder.** The original case passed in one of two runs. In the other, on an overloaded machine, the statement succeeded and 5 of 23 reads gave 53200, because the worker had stopped a generation that
served. The logs of that run are not kept. Reading `compute/src/view_memory.rs` gives two candidates: a staged build is not registered while it loads its snapshots, so a shortage
then stops the serving generation; and after the commit, the ended generation has the same priority as its successor. Registering staged builds first, and stopping ended generations first, would address them. Neither was tried.

**No expected failure.** The original case was repeated three times on a busy machine with f5b7a5d5. Each statement gave 53200, and no read failed. The remainder needs the shortage to begin in one phase of the build, which no client can force.
