# C609: Each skip of an overloaded temporal view leaks a spinning thread

**Found by** a test of the engine. After 12 s of overload, two threads spun without a client, each with a whole dataflow.

**Cause.** A step over the backlog receives advances without stepping. An advance ends 250 ms after the next change of a temporal filter, which only a step moves, so the receive looped without an await.

**Fix.** A skip recomputes the view if a temporal filter changes before its target. A step would have to stop at each such change, and so would skip nothing.

**Test.** `the_skips_of_a_temporal_view_leave_no_running_thread`. Its first version had a short history, so the view abandoned its backlog after one skip, and the test passed without the fix.

**Cost.** Each skip of such a view is a recomputation.
