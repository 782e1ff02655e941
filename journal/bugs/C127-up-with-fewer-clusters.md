# C127: `tidemark up` with fewer clusters serves, and the omitted cluster's views wait indefinitely

**Found by** the tester of the operator's tools.

**Cause.** The omitted workers are not drained, so they stay down and keep their cluster's views.

**Fix.** `tidemark up` refuses fewer clusters than its directory has, as it does fewer ingest workers.

**Cost.** A local cluster gets fewer compute clusters only through a backup and a restore.

**Test.** `a_restart_with_fewer_clusters_is_refused`.

**A regression.** A tester of the fix found that a start that failed with a mistyped count made that count the minimum. It is now stored once the cluster serves.
