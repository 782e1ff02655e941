# C619: a replacement that does not fit commits anyway

**Found by** a test of schema changes, with a view of 120 MB on a worker of 400 MB.

**How it showed.** The statement succeeded, and all reads then gave 53200 for 13 s.

**Cause.** The staged partition took any failure of its stream of the old rows for "the old view has stopped", and approved the commit. The failure was its own lack of memory for that snapshot.

**Fix.** Only the leader approves, from the old generation's own reports ([C618](C618-stuck-view-cannot-be-replaced.md)). Every exceeded limit of a staged partition fails the statement.

**Test.** `live_changes/stalled_views.rs`, `a_replacement_without_memory_for_the_old_rows_leaves_the_view_serving`. The end-to-end test fails on 86331099.

**Cost.** None.
