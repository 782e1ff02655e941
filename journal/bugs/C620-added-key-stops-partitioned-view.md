# C620: an unstaged replacement restarts a partitioned view as one partition

**Found by** a test of the catalog, with `ADD PRIMARY KEY` under a view that needs its 8 partitions to fit the memory limit.

**How it showed.** Reads gave 53200 for about 5 s, and the subscriber ended.

**Cause.** Two. The generation of a replacement over a new table always had one range. And its output computed the old rows with the former definition as one partition.

**Fix.** The leader plans its stages before the commit, and it keeps the number of ranges. It reads the old rows from the old generation. So does a replay while a split generation
remains, and that generation now stays until the archives have passed the switch, even if it lags.

**Test.** `live_changes/stalled_views.rs`, `an_unstaged_replacement_keeps_the_partitions_that_a_view_needs`. The end-to-end test fails on 86331099.

**Cost.** The commit waits for the planner, for up to 1 s.

**Remainder.** If planning takes longer, the view starts as one partition, as a new view does. After the old generation has gone, a replay for a subscriber still runs the former definition as one partition.
