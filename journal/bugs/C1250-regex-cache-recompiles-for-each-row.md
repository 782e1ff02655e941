# C1250: two ordinary regular expressions were compiled again for each row

**Found by** a test of the fix of C12, of which it is a regression.

**How it showed.** A scan of 5,000 rows with `^\w{1,255}$` and a second pattern took over 20 s instead of 0.4 s, on a worker with a limit of 256 MiB.

**Cause.** The bound of the cache fell to 1/32 of the limit, and included the lazy DFAs. The patterns of one row exceeded it, and evicted each other.

**Fix.** The patterns have their 16 MiB again, and the lazy DFAs as much of their own.

**Cost.** Each thread can keep 32 MiB whatever the limit.

**Test.** `a_small_worker_compiles_the_patterns_of_a_scan_once`. The script that found it passes too.
