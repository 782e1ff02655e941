# C292: a frontend misses the report of lost cuts

**Found by** `a_forced_rejoin_on_an_old_disk_serves_nothing` at f11dcba6, once, on a saturated machine. Three further runs passed.

**Symptom.** All three ingest workers exited with `the coordinators have lost cuts`. The leader kept waiting for its witnesses, so nothing was published, but the frontend still ran after 2 minutes.

`restarted_nodes_refuse_restored_coordinators` then failed in the same way, and its log has an election during the report.

**Change.** The worker asked each coordinator once, so an election lost the report. It now repeats it until a leader answers, for 10 s instead of 5.

**Second cause,** by reading. The leader holds an unregistered worker's report until that node counts as down, which takes 2 s of its active time and so much longer when it is starved.
The first request always had an expired identifier, so only a second one could succeed, and the worker had exited by then. The leader now chooses the identifier after that wait.

**State.** Fixed without a test that forces the delay. The second cause fits the first log, which shows no election. One worker there had taken a detour 1.8 s after its start, so its report was still unanswered then.
