# W607: A lookup of a lagging view is recomputed with a later `NOT NULL`

**Found by** a test of dashboards. A stale read had a count of 0 instead of 1 for the rows whose column was NULL, and other sessions got those rows from the cache.

**Cause.** A stale or aligned read keeps the current catalog if the view itself is unchanged. `optimize_subset` trusted the `NOT NULL` of an input, and dropped the NULL key of a decorrelated join.

**Fix.** As for a dataflow, the optimizer and the lowering of a view's definition ignore every constraint that an input has lacked at some time. That also covers a view that a
transaction reads after its own write. A plan per timestamp would have needed the earlier catalog for each read.

**Test.** `a_recomputation_does_not_rely_on_a_later_not_null`.

**Cost.** A recomputation gains nothing from a `NOT NULL` that was added later, nor from the key of an input view if a replacement has changed that key.
