# C1292: three large regular expressions of one statement are compiled again for each row

**Found by** a test of the fix of C1250. 86331099 has it too. A scan of 5,000 rows took over 10 s, and under 0.7 s with one statement for each pattern.

**Cause,** by reading. Their estimated sizes exceed the 16 MiB of a thread's cache, which is then cleared.

**Status.** Open, and no fix was tried. `tests/known_issues/large_patterns_evict_each_other.py` is the expected failure.
