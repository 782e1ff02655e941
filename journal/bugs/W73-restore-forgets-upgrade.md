# W73: a restore forgets the upgrade, so a subscription mixes two builds

**Found by** the reviewer of the fix of W39 (`subscription_mixes_builds.py`).

**How it showed.** A view with retained history was upgraded from 0efc66b, backed up and restored. The original refuses a subscription with a snapshot
across the upgrade with 72000. The restored deployment accepted it, and gave XX000 or a row at a time at which `SELECT ... AS OF` gives 54000.
Without a restore, a subscription whose `UP TO` precedes the recorded time of the upgrade gave the same XX000.

**Cause.** The backup has the archive of both builds, but only the lineage has `upgrades`, and a restored deployment starts a new lineage.

**Reach.** It needs a stored plan that the two builds evaluate differently. The only known one has an array above 64 MiB. By reading, an update of
the time zone rules would do so too.

**Fix.** The manifest lists the upgrades, and a restore adds them to the catalog, so a later backup keeps them too.

The new build continues an archive from its end, which precedes the recorded upgrade by a time that no node stores. A subscription that ends before an upgrade
therefore first sums the checksums of each archived view's snapshot and changes, and compares the sum with the snapshot at its last time. A difference gives 72000.

**Rejected.** Refusing a fixed interval before the upgrade: a view that was down is computed from any earlier time, and equal rows would be refused too.

**Wrong guess.** That a restore by another build is an upgrade of its own. A restored view has a gap after the backup, which no subscription passes.

**Cost.** Such a subscription reads its rows twice, and a second snapshot, before its first row. If it reaches a gap, or ends exactly at one, it fails at once.
One field in the manifest and one in the catalog.

**Tests.** `a_restore_keeps_the_time_of_an_upgrade` and `a_subscription_that_ends_before_an_upgrade_gets_no_change_of_the_new_build` (disk_format). The second writes
the archive of both builds into a backup. Its first version edited a copied snapshot, and failed whenever that had several blocks.
