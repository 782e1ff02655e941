# C1327: nine patterns like `^\w{1,40}$` of one statement are compiled again for each row

**Found by** a test of the fix of [C1292](C1292-large-patterns-evict-each-other.md), as its remainder.

**Cause,** by reading. Such a pattern is just small enough for a prefilter, whose engines count up to 2 MiB. Nine exceed the 16 MiB of a thread's cache, which is then cleared.

**Open.** A lower limit for prefilters would slow down each statement with one such pattern, and a larger cache would raise the memory of each thread.

**Test.** `tests/known_issues/patterns_with_prefilters_evict_each_other.py`, an expected failure.
