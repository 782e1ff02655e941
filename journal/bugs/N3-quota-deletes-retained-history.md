# N3: the default quota deletes retained history

**How it showed.** Once the history files exceeded a quarter of the disk, the oldest retained times gave 72000. All writes were accepted, and all nodes stayed ready.

**Cause.** The design had ruled out delaying a write for history.

**Fix.** [Retained history waits](../decisions/retained-history-waits.md): it may use the disk down to the logs' reserve, and then writes to its tables get 53100.

**Tests.** `the_history_of_a_view_fills_a_small_disk_and_stops_only_its_own_writers` and the same for a table (resource_limits), on 80 MiB with default flags.
`a_full_archive_refuses_the_writes_to_its_inputs_until_its_retention_is_shortened` and `an_outage_that_exceeds_the_quota_loses_no_time` (history).
