# C292: a frontend misses the report of lost cuts

**Found by** `a_forced_rejoin_on_an_old_disk_serves_nothing` at f11dcba6, once, on a saturated machine. Three further runs passed.

**Symptom.** All three ingest workers exited with `the coordinators have lost cuts`. The leader kept waiting for its witnesses, so nothing was published, but the frontend still ran after 2 minutes.

`restarted_nodes_refuse_restored_coordinators` then failed in the same way, and its log has an election during the report.

**Change.** The worker asked each coordinator once, so an election lost the report. It now repeats it until a leader answers, for 10 s instead of 5.

**State.** Open, because the first log shows no election. One worker there had taken a detour 1.8 s after its start, so its report was still unanswered then.
