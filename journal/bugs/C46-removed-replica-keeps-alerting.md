# C46: a removed log replica keeps alerting

**Found by** the tester of the operator's tools: `removed_replica_keeps_alerting.py`.

**How it showed.** `ReplicaWaitsForPeers` fired for a worker that no longer had the replica, until its restart. `DiskFailing` did the same.

**Cause.** The two gauges changed only with the status of the replica.

**Fix.** Closing a group sets them to 0. A replica that fails and closes by itself keeps its storage error. No cost.

**Test.** `alerts::a_removed_log_replica_reports_no_storage_error` (operations).
