# C1032: steady temporary tables upstream halt a whole source that has a `regtype` column

**Found by** a test of sources on real processes. It is a remainder of C851, and 86331099 has it too.

**How it shows.** One upstream session replaces a temporary table about 70 times per second (45 suffice). No transaction arrives in any table for as long as that lasts: 1 of 1,365
orders after 19 s, with 106 table snapshots. The status is `running` without an error. The source catches up once the load ends. `ON COMMIT DROP` did not trigger it. The same halt
was seen once with a `regclass` column, while the upstream steadily dropped and created an unlogged table.

**Cause.** `object_names` in `crates/source/src/postgres/describe.sql` hashes all of `pg_type`, including the row types of temporary tables. `StreamReader::reach_position` runs
`check_schema` before it queues a finished snapshot. `list_stale_tables` then finds another hash, and the snapshot is discarded.

**Fix.** A snapshot is right at its own position, whatever DDL follows. After one snapshot was discarded, the check of the next defers the staleness of its tables, so it commits. The following check requests
its successor. This covers `regclass` and all other steady DDL, except for changed enum and composite types, whose values the upstream prints with its current catalog. After four discards without a
new table, the source is `stalled` with that cause, and tries again.

**Cost.** Such a source takes two snapshots per step for as long as the DDL lasts: 49 table snapshots in the 19 s of the original load. If an object is renamed while the second one is read, its rows can have both
names until the next snapshot. A single rename cannot cause that, because it discards the first.

**Tests.** `snapshots_commit_while_steady_ddl_outdates_each_one` and `a_source_reports_that_steady_ddl_invalidates_its_snapshots` in `crates/tidemark/tests/sources/snapshots.rs`. Both fail on a06c800f.
The first once also truncated a followed table every 2 ms. No snapshot can then lock that table in time, and the source fails with that cause.

**Options.** The fix is the first, limited to a retry.

| Change | Risk |
|---|---|
| Queue a pending snapshot whatever its hash, as W730 does for watched relations | A `regtype` prints the current name even under `REPEATABLE READ` (seen on PostgreSQL 15). A rename during the read could give a snapshot both names |
| Omit the row types of temporary tables from the hash, and rely on `WatchedRelations` | A stored OID without a type prints as a number until a temporary table takes that OID (seen on PostgreSQL 15). The source would keep the number. `regclass` has that gap already, and its halt would remain |
| Hash those row types separately, and ignore only that hash for a pending snapshot | The most promising: no snapshot is omitted, and the first risk is limited to temporary names. It needs a new stored field, which `adopt_definitions` must not overwrite for that table. The halt with `regclass` would remain |
