# W773: a waiting statement reads an empty table when its source is created again

**Found by** a test of connectors. A waiting `INSERT ... SELECT count(*)` committed 0.

**Cause.** The drop ended the wait, and the statement was then planned for the new table without another one.

The fix and the test are those of [W772](W772-prepared-statement-reads-an-unloaded-table.md).
