# C181: `SET (PARTITIONS)` of an overloaded view waits for ever

**Found by** reading the reconciler. Its test was not run without the fix.

**How it showed.** A view needs 1.2 cores, and the second worker uses 65 % of its core. The automatic split waits for `cpu`, as designed. The user sets `PARTITIONS = 2`,
and nothing changes. a32ec70 applied the option, and the reconciler applied it to any cheaper view.

**Cause.** The reason `overload` ranks above `partitions option`, and only it has the limit of 85 % on the targets.

**Fix.** That limit does not apply if the option has changed the number of ranges. Giving such a split the reason `partitions option` was rejected: it would
pause for the view's own lag, and build one lane at a time while reads fail.

**Test.** `the_partitions_option_splits_an_overloaded_view_on_busy_workers`.
