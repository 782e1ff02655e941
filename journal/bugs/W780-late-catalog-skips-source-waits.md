# W780: after a short partition, a prepared statement skips both waits for its source

**Found by** a test of connectors. A frontend was cut off for 0.3 s while another one replaced a view with a query on a new source's table.

**Cause.** The waits used the plan for the frontend's own catalog, and the read then used that for the oracle's newer one.

**Fix.** With `real_time_recency`, the waits use the oracle's catalog. The check of [W772](W772-prepared-statement-reads-an-unloaded-table.md) covers the first snapshot, and
also gives 40001 if DDL during the wait has added a source.

**Cost.** One more request to the oracle for each transaction with that setting.

**Test.** None. The report's script no longer reaches its trigger, because the replacement in its set-up now waits for the snapshot
([W614](W614-history-before-the-first-snapshot.md)). The part about recency was fixed by reading.
