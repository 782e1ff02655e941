# C500: a full file system mounted at `logs` is not reported

**Found by** reading an unreleased fix of [C93](C93-failed-workers-get-new-logs.md), which measured the parent of `logs`. The failure itself was not run.

**Fix.** `report_disk_space` measures `logs`, and its parent only while it does not exist. No test mounts a file system there.
