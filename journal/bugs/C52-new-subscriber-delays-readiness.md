# C52: a new subscriber keeps a restarted compute worker unready for up to 50 s

**Found by** a tester of the fix of C10 (`new_subscriber_delays_readiness.py`). It was a regression of that fix.

**How it showed.** A replicated view gets its first subscriber, and one of its workers restarts 2 s later. `/readyz` took 48 s instead of 0.2 s.

**Cause.** The `subscription` hold starts 60 s back, where no replica has history. `View::is_incomplete` waited for those times
also after the replay had found that the inputs lack them.

**Fix.** A replica lacks held changes only until its restoration has ended. It still waits for earlier transactions. There is no cost.

**Test.** `a_restarted_worker_does_not_wait_for_times_before_the_first_subscriber` (operations).
