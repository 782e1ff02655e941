# C1383: the replacement of a view that lags by 2 s abandons the time of an open transaction

**Found by** a test of the core, on real processes. It is a regression of the fix of [C618](C618-stuck-view-cannot-be-replaced.md).

**How it showed.** The input's worker was paused for 4 s, during which a transaction began and the view was replaced. The transaction's read of the view gave 72000.

**Cause.** Only transactions below the view's upper kept the former definition. Those at an uncomputed time were ignored, because every read that waits for a stuck query is one.

**Fix.** They keep the former generation until it lags by 15 s, the limit for other holds. Without that limit, a waiting read would block the view's dependents for as long as it waits.

**Cost.** With such a read, the dependents of a replaced stuck view resume at a lag of 15 s instead of 2 s.

**Test.** `a_lagging_definition_stays_for_a_transaction_at_an_uncomputed_time_until_it_is_stalled`. It compares a run with and one without the transaction. The script that showed the bug passes.
