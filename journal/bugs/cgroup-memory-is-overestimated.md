# The available memory of a cgroup is overestimated

**Cause.** Only anonymous memory counted as used, so tmpfs, socket buffers and kernel structures counted as free. `memory.high`, above which the kernel throttles
allocations, was no limit.

**Fix.** The limit is the lesser of `memory.max` and `memory.high`. Used memory is the group's whole charge less the two file LRU lists and the reclaimable slab.
Adding up the unreclaimable fields instead would miss each one that a later kernel adds. Subtracting `file` would be wrong, because it includes tmpfs.
Version 1 does not report reclaimable slab, which there counts as used.

**Tests.** Those of `memory_limit.rs`, on simulated files.
