# C98: a view at half its memory limit cannot be rebuilt

**Found by** a tester of the fixes of C82 and K31.

**How it showed.** A `DISTINCT ON` view of 50 MB under a limit of 100 MB gave 53200 at every rebuild after a restart.

**Causes and fixes.**

- A top-k kept an insertion and a retraction for each displaced row until its step ended. The chunks of a snapshot are processed last to first, so
  nearly every row displaced one. It now consolidates them whenever they have doubled.
- The peak of any snapshot had to fit the free bytes. It may now borrow available memory, up to the limit again. Concurrent snapshots borrow each byte once.
- The default limit stopped views that had run under 0efc66b, between 80% and all of the memory. It now applies only while less than a reserve is available,
  by `MemAvailable` and the anonymous memory of each enclosing cgroup. That reserve is smaller than the former margin, so a worker above half of its limit checks every 100 ms.

**Rejected.** No limit for snapshots: each retry of a view that is too large would kill the worker.

**What remains.** A view still stops within the reserve, 1/32 of the memory plus 256 MiB, and a build past the default limit leaves one and a half reserves.

**Cost.** Each build reads a few files of `/proc` and `/sys`. A retry of a stopped view can allocate the limit once more, if that is available.

**Tests.** `the_snapshot_of_a_top_k_needs_little_more_memory_than_its_state` (dataflow), `a_top_k_view_above_half_of_the_total_limit_returns_after_a_restart`
(resource_limits), and those of `compute/src/view_memory.rs` and `runtime/src/memory_limit.rs`, which have no real cgroup.
