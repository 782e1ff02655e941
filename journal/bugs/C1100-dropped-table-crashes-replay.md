# C1100: a returning ingest worker panics if its checkpoint has a dropped table

**Found by** the tester of the core, in a recorded load with `--history-budget-bytes=100000`. The worker aborted at about 25 consecutive starts.

**Cause.** A replay above the history budget marks the empty store of a dropped table as evicted through `Timestamp::MAX`. `read_oldest_changes` then added 1 to that since.
Only builds with overflow checks panic. A release build wraps to 0, and finds no change.

**Fix.** It compares the timestamps before it adds. `ChangeSpill` and `maintenance.rs` use the same value, and compare it first. **Cost:** none.

**Test.** `a_dropped_table_has_no_changes_to_evict`, which panics with the overflow without the fix. The tester's script on real processes passes too.
