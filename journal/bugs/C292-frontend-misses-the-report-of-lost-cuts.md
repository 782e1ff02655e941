# C292: a frontend misses the report of lost cuts

**Found by** `a_forced_rejoin_on_an_old_disk_serves_nothing` at f11dcba6, once, on a saturated machine. Three further runs passed.

**Symptom.** All three ingest workers exited with `the coordinators have lost cuts`. The leader kept waiting for its witnesses, so nothing was published, but the frontend still ran after 2 minutes.

**State.** Open, with no known cause. One worker had taken a detour 1.8 s after its start, so its report was still unanswered then. A report has 5 s, and only a restart of the worker repeats it.
