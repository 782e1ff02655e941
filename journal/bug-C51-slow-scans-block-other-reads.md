# C51: slow scans block the other large reads of their worker

**Open. Found by** a tester of the fix of C6. It is a regression of that fix.

**How it shows.** Four slow aggregations run over four partitions of one worker, each scan with 4 to 10 MB of state. A read of 3 MB of another
table took 0.11 s at 0efc66b, and now waits until one of them ends.

**Cause,** by reading. A scan keeps the slot of its size class until it ends, and 16 scans fill the class above 2 MiB.

**Tried.** No code yet. More slots would only move the limit; the bound should count bytes. The fix stays, because without it such scans
killed all ingest workers.

**Test.** An expected failure in `tests/known_issues`: `slow_scans_block_small_reads.py`.
