# D50: full followers stop all tables while a retained view is down

**How it showed.** The leader had 1,500 MiB and both followers 48 MiB. With the view's worker killed, 81 updates of 480 kB were accepted. Then the followers
could write neither a checkpoint nor their logs, and a write to an unrelated table waited 30 s for 40003.

**Cause.** The leader refused retained changes only for its own disk or for a full archive. The archive of a view that is down writes nothing, so it is never full.

**Fix.** A worker reports with its archives that it has no space for retained changes. If a log has no majority without such workers, the retained relations
that read it get the `full archive` hold. Marking the worker's archives as full would need no new field, but a view's archive can be on other workers than its inputs.

**Cost.** The view's inputs on other logs are refused too. The report takes up to 200 ms and a cut, so a burst that fills the whole margin in that time can still stop the log.

**Test.** `full_followers_stop_only_the_writers_of_a_retained_view_that_is_down`.

**Expected failure.** `tests/known_issues/burst_fills_followers.py` pauses the coordinators during the burst, so it does not depend on the speed of the machine. Twelve concurrent updates of 5 MB
also showed it on followers of 64 MiB with the default flags and no pause.

**Not tried.** The leader would need each follower's free space in the responses to its appends, and to charge it for every retained change in flight, across all logs of that follower.
