# C1389: a source that is the only synchronous standby blocks some harmless commits

**Open. Found by** a test of the fixes of W1130, W1364 and W1370, on real processes. 86331099 releases all of these but the last.

| Upstream transaction | Cause, by reading |
|---|---|
| Creates any table, and writes and analyzes a partitioned one | Its locks are those of `ATTACH PARTITION` |
| `TRUNCATE` alone | It sets the `xmax` of `pg_class` |
| `LOCK TABLE` and a write, beside a dropped partition of an unpublished table | Any `xmax` in `pg_inherits` counts |
| `LOCK TABLE` and a write, or `ALTER TABLE` alone, on a table with a row filter | The check needs a lock to print the filter |

**Why it is open.** Until the source confirms a commit, it can see only that transaction's locks and the `xmax` of catalog rows. A narrower rule risks half of a transaction, and the guide requires another standby.

**Expected failure.** `tests/known_issues/analyzed_root_blocks_synchronous_commit.py`.
