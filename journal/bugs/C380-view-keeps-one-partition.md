# C380: a view keeps one partition after SET (PARTITIONS)

**Found by** simulator seeds 138 and 207 at 901be5bb, 2 of 300, and on real processes with `--repartition`.

**How it showed.** After the `Repartition` step, `tidemark.view_statistics` reported one partition for `totals` until the recovery timeout. No answer was wrong.

**Cause.** The aggregation of `totals` had become a shared stage. The rest of the view is a map, and a view that retains history has one output partition, so the plan
over the stage had nothing to split. The leader recorded that for the view instead of for that plan. It therefore ignored `PARTITIONS`, also after the stage was removed.

**Fix.** The leader records the result separately for the view's own plan and for its plan over a stage. A view with `PARTITIONS` above 1 does not read a stage over which it cannot be split.

**Wrong guesses.** The limit on the size of all stages, hot keys and table moves. Logging the planner's input in seed 207 showed the cause.
