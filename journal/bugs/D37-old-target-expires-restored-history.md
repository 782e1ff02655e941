# D37: a target that has run for long expires the restored history at once

**Found by** the tester of the operator's tools, as a lead from reading. It was not run on real processes.

**Cause.** A retention counts the deployment's running time. A new target has none before the restore, so it keeps all restored times for one retention. A standby
that had run empty for longer than that counted its own idle time, and deleted the history of an older backup while it was being loaded.

**Fix.** The retention hold of a restored collection stays at 0 until one retention of running time has passed since its restore.

**Cost.** Such a target keeps up to twice the retention for that time, as a new one does.

**Test.** `restored_history_expires_only_by_the_running_time_after_the_restore`.
