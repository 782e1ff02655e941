# C1384: a replacement waits for the dead input of the former query

**Open. Found by** a test of the core, on real processes. It is a remainder of [C618](C618-stuck-view-cannot-be-replaced.md).

**Causes,** by reading. A replacement needs the old rows unless the old generation is stalled. A worker that lags as a whole reports no partition as an exception, and a hydration whose
input is down does not count as stalled.

**Not fixed.** Counting both would also abandon times under a general overload, or while an input restarts, and D1382 and C1383 came from that rule. The wait loses nothing, and ends with the fault.

**Test.** `tests/known_issues/replacement_waits_for_dead_input.py` is expected to fail.
