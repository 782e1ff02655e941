# K24: views and streams that are behind can starve

**Open. Found by** the benchmarks (journal/decisions/cpu-pool.md).

**How it shows.** 10,000 streams of one partition did not catch up.

**Cause,** by reading. Work that is behind runs at background priority, and a view that is behind processes every timestamp.

**Tried.** Since the fix of C4, a view abandons a backlog that exceeds the resume history. The priorities are unchanged, and the 10,000 streams were not run again.

**Test.** None: no script shows it on one machine.
