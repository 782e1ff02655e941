# C500: a full file system mounted at `logs` is not reported

**Open. Found by** reading the fix of [C93](C93-failed-workers-get-new-logs.md). The failure itself was not run.

**Cause.** `report_disk_state` measures the parent of `logs`. If `logs` is a mount point, a full worker without a replica looks healthy and can get new logs.

**Workaround.** Mount the whole data directory.

A fix would measure `logs` if it exists.
