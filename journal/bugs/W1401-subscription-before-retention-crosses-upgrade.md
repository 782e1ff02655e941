# W1401: A subscription from before a view's `RETAIN HISTORY` crosses an upgrade

**Found by** listing the streams that may read an earlier build's archive (W1400), and then shown by an upgrade from 86331099.

**How it showed.** A view got `RETAIN HISTORY` by `ALTER`, and was later renamed or replaced. `SUBSCRIBE ... AS OF` a time shortly before the `ALTER` gave the old build's snapshot, and then
retracted rows that only the new build has.

**Cause.** An archive begins with the history that the view has at the `ALTER`. Such a subscription runs in the catalog of its start, in which the view retains nothing, so neither check for two builds ran.

**Fix.** `is_archived_view` also asks the current catalog.

**Cost.** Such a subscription gives 72000, as it does without the rename.

**Test.** `a_subscription_from_before_the_retention_of_a_view_does_not_cross_an_upgrade` (disk_format).
