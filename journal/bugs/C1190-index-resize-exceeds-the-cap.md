# C1190: the resize of a primary index takes a full worker past its cap

**Found by** `a_large_commit_is_replayed_in_the_memory_of_its_rows_or_names_the_limit_that_it_needs`, which failed on a busy machine.

**How it showed.** A worker with a limit of 128 MiB replayed 4.5 million narrow rows. It went from 144 to 163 MiB in one slice, where its cap is 160.

**Cause.** A replay stops 2 steps above the limit, and assumed that a slice adds about 1 MiB. The resize of a hash index allocates its new table at once, which is
a quarter of the memory of narrow rows. Whether that happens just below the threshold depends on the node's other memory.

**Fix.** Before a slice of a spilled cut or of a checkpoint, the replica also requires room for a resize that the slice can start, within 3 steps above the limit.

**Test.** That test. It failed in each of three runs without the fix.

**Cost.** A replica whose resize would pass the cap stops instead of being killed.
