# W60: after the upgrade, a partitioned view has two answers

**Found by** the tester of the latest SQL fixes (`upgraded_view_has_two_tie_orders.py`). It was a regression of the first fix of W36, and was never released.

**How it showed.** A stored view with `DISTINCT ON` chose one tied row. A read after an own write, a lagging read and a new generation chose
another, so a repartitioning corrupted a subscription.

**Cause.** Stored stages were pruned by the old optimizer, and every other plan of the view by the new one.

**Fix.** Pruning is again that of the last release, and W36 is fixed in the binder. The optimizer must never change which tied row a stored plan chooses.

**Test.** `a_single_reader_breaks_ties_only_by_the_columns_that_it_reads` (relational).
