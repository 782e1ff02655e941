# C1360: a periodic `TRUNCATE` keeps a source from ever finishing its snapshot

**Found by** following a tester's lead, in which rewrites every 20 ms stopped a source for 18 s.

**How it showed.** One upstream session truncated and filled two small tables of a `FOR ALL TABLES` publication (dev profile, 3 loaded cores):

| Further tables | Pause between rounds | 30b8a670 | With the fix |
|---|---|---|---|
| One with 1.5 million rows | 1 s | No snapshot in 60 s. A round waited up to 11 s | The first after 18 s, then progress within 5 s. A round waited up to 3.6 s |
| 100 empty ones, at a round trip of 20 ms | 2 s | No snapshot in 70 s. A round waited up to 14 s | The first after 15 s, then progress within 2.5 s. A round waited up to 5.3 s |
| None | 20 ms | No snapshot in 70 s | The first after 1 s, then progress within 14 s |

**Cause.** There were two.

- The `TRUNCATE` waited for the lock of the snapshot's first connection. The connection that was to read that table queued behind it, and the first waited for that one. The upstream sees no cycle there,
  so `lock_timeout` failed the snapshot after 10 s. Any DDL during a snapshot could do that.
- A rewrite between the export and the lock of a table invalidates the snapshot. That time included a new connection, the description, and two round trips per earlier table.

**Fix.** source/src/postgres/snapshot.rs. A reading connection waits 100 ms for its lock, and then leaves the range to the first connection. That one is opened before the export, and locks all tables with its first query.

**Rejected.** Locking before the export: waiting DDL has a transaction identifier, so the new slot would wait for it. Locking all tables in all connections, which needs five times the upstream's lock memory.

**Cost.** One more round trip per range. One connection reads the tables for which DDL waits, and that DDL waits for the whole snapshot. The locks are also held during the description.

**Tests.** `a_rewrite_waits_for_a_snapshot_and_does_not_fail_it` fails without either part, and `a_snapshot_commits_the_rows_of_a_table_that_ddl_waits_for` without the first.
`a_snapshot_has_no_rows_of_a_table_that_briefly_took_the_name_or_became_a_partition` now pauses the snapshot after its locks, with a lock of `pg_database`. It fails without either check that it covers.
