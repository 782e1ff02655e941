# W73: a restore forgets the upgrade, so a subscription mixes two builds

**Found by** the reviewer of the fix of W39 (`subscription_mixes_builds.py`). **Open**; no fix was attempted.

**How it showed.** A view with retained history was upgraded from 0efc66b, backed up and restored. The original refuses a subscription with a snapshot
across the upgrade with 72000. The restored deployment accepted it, and gave XX000 or a row at a time at which `SELECT ... AS OF` gives 54000.
Without a restore, a subscription whose `UP TO` precedes the recorded time of the upgrade gave the same XX000.

**Cause.** The backup has the archive of both builds, but only the lineage has `upgrades`, and a restored deployment starts a new lineage.

**Reach.** It needs a stored plan that the two builds evaluate differently. The only known one has an array above 64 MiB. By reading, an update of
the time zone rules would do so too.

**Idea.** Write the times of the upgrades to the backup's manifest, and restore them into the catalog.

**Test.** None in CI, because it needs the earlier release's binary.
