# C615: One failed recomputation makes other lookups wait for the view

**Found by** a test of dashboards. After one `AS OF` lookup that its table could not answer, a strict lookup of that key waited for its whole timeout.

**Cause.** Any failure suspended the key, or all keys, for every timestamp. A read tried the recomputation once, and checked steps 1 and 3 only during its first seconds.

**Fix.** A data error or a compacted input counts only for its timestamp. A read that meets a suspension tries again once that has ended, within the budget for fallbacks. Waiting reads check
steps 1 and 3 at least once per second until their statement ends.

**Test.** `a_failed_recomputation_does_not_block_a_later_lookup`. No test forces the retry after a suspension.

**Cost.** One check per second for each waiting read. A lagging view with a failing row is checked once per timestamp that is read, as one without is.
