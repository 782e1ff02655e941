# C614: a throttle never ends if the worker of its views dies

**Found by** a test of overload. 68 s after the worker's death, the table still admitted 33 rows per second.

**Cause.** A view that could not be measured stayed a cause unless it had stopped, so that a pause or a rebuild would not release all waiting writers at once. Nothing bounded that.

**Fix.** Such a view is no longer a cause after 15 s. That also covers a dead worker of an input view, an unavailable input table and a hydration without an end.

**Rejected.** Ending the limit when the worker is marked down: that takes 2 s, and `views_that_are_behind_together_throttle_only_their_table` rightly requires the limit to outlast such a pause.

**Cost.** Writers are released during a rebuild of over 15 s, and the rebuilt views start another limit if they fall behind. A failover restarts the 15 s.

**Test.** `a_limit_outlasts_a_pause_of_its_views_but_not_the_loss_of_their_worker_or_their_input`.
The script and its control pass on the fixed build. The Rust tests were not run without the fix.
