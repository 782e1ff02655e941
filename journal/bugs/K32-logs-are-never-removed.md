# K32: logs stay after their tables are dropped

**Fixed. Found by** the design of journal/decisions/cuts-in-the-log.md.

**How it showed.** The logs of a dropped table of many partitions kept running.

**Cause.** A log's identifier was its partition index plus one. After a removal, a later table would have formed another Raft group under the same name,
and a worker that was down meanwhile would have opened its old files as that group.

**Fix.** The catalog has the current log of each slot, and a removal adds 1,000 to the slot's identifier. The first logs keep their numbers, so nothing is migrated.

| Question | Chosen | Rejected |
|---|---|---|
| Identifiers | Slot plus a multiple of 1,000 | One counter. The recorder cannot remove a series, so each new log would have added about ten to every worker for good |
| When? | After 10 s without a table and without a cut that names the log | In the cut of the drop. Writers would get 40003 instead of their outcome, and a transaction that loads a new table uses its logs before the table exists |
| Which directories does a worker delete? | Those that the catalog shows as removed | All that the metadata lacks. Coordinators on old disks would then destroy the later logs |

The entry also noted two costs that this does not change: a drop during a bulk write is undercounted if another table shares the log, and a join kept
about 64 KiB per surviving row after deletes.

**Test.** `logs_are_removed_with_their_last_table_also_on_a_worker_that_was_down`.
