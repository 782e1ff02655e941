# C1389: a source that is the only synchronous standby blocks some harmless commits

**Open. Found by** a test of the fixes of W1130, W1364 and W1370, on real processes. 86331099 releases all of these but the last.

| Upstream transaction | Cause, by reading |
|---|---|
| Creates any table, and writes and analyzes a partitioned one | Its locks are those of `ATTACH PARTITION` |
| `TRUNCATE` alone | It sets the `xmax` of `pg_class` |
| `LOCK TABLE` and a write, beside a dropped partition of an unpublished table | Any `xmax` in `pg_inherits` counts |
| `LOCK TABLE` and a write, or `ALTER TABLE` alone, on a table with a row filter | The check needs a lock to print the filter |

**With another standby,** a test of the fix of C1388 saw a `TRUNCATE` of a table with a row filter block all upstream commits for 10 to 18 s, in 4 of 4 runs, and in 3 of 3 on 86331099. The check waits for
the table's lock without `is_awaiting_standby`, so the source stays the synchronous standby until its `lock_timeout`. No fix was tried, and the expected failure does not cover this form.

**Why it is open.** Until the source confirms a commit, it can see only that transaction's locks and the `xmax` of catalog rows. A narrower rule risks half of a transaction, and the guide requires another standby.

**Expected failure.** `tests/known_issues/analyzed_root_blocks_synchronous_commit.py`.
