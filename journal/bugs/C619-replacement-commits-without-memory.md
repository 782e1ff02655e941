# C619: a replacement that does not fit commits anyway

**Found by** a test of schema changes, with a view of 120 MB on a worker of 400 MB.

**How it showed.** The statement succeeded, and all reads then gave 53200 for 13 s.

**Cause.** The staged partition took any failure of its stream of the old rows for "the old view has stopped", and approved the commit. The failure was its own lack of memory for that snapshot.

**Fix.** Only the leader approves, from the old generation's own reports ([C618](C618-stuck-view-cannot-be-replaced.md)). Every exceeded limit of a staged partition fails the statement.

**Test.** `live_changes/stalled_views.rs`, `a_replacement_without_memory_for_the_old_rows_leaves_the_view_serving`. It uses `--total-view-memory-limit-bytes`, because the outcome under `--memory-limit-bytes` depends on timing. On 86331099 its statement hangs. It also hangs if a staged partition does not report its exceeded limit.
It still passes if a failed stream approves the commit again, and no deterministic test covers that failure.

**Cost.** None.

## A shortage stopped the serving generation

The original case passed in one of two runs. In the other, on an overloaded machine, the statement succeeded and 5 of 23 reads gave 53200, because the worker had stopped a generation that
served. The logs of that run are not kept, and three later runs did not show it: the shortage must begin in one phase of the build, which no client can force.

**Cause,** by reading. A staged build was not registered while it loaded its snapshots, so a shortage stopped the serving generation. After the commit, the ended generation had the same priority as its successor.

**Fix.** A pending build that receives its snapshots fails after 0.5 s above the limit, and one that computes fails by its own checks. Serving views stop only 5 s into such a shortage, or 2 steps above the limit.
An ended generation without retained history stops first.

**Test.** `a_shortage_stops_a_pending_build_before_a_serving_view` (`view_memory.rs`), which fails without the longer tolerance. No test covers the registration in `view.rs`, or the order of ended generations.

**Cost.** In a shortage, a transaction from before a replacement can get 53200 where a larger view would have stopped.
