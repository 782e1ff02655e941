# C1292: three large regular expressions of one statement are compiled again for each row

**Found by** a test of the fix of C1250. 86331099 has it too. A scan of 5,000 rows took over 10 s, and under 0.7 s with one statement for each pattern.

**Cause,** by reading. Their estimated sizes exceed the 16 MiB of a thread's cache, which is then cleared.

The estimate charged each copy of `\w` for the engines of the prefilter, 12 MB for such a pattern, although a pattern of that size has no prefilter and its copies share one class.

**Fix.** A pattern without a prefilter counts its states and each class once. The bound of the cache is unchanged, so patterns that really take 16 MiB still evict each other.

**Cost.** None.

**Test.** `long_repetitions_of_a_large_class_do_not_evict_each_other`, which also checks that the estimate covers the allocated bytes.
