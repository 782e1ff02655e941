# C850: A source stops for good if one connection ends at the start of a snapshot

- **Found:** by reading `stop_if_repeatable`, which the fix of C625 added.
- **Trigger:** an ordinary fault. The replication connection that exports a snapshot ends before the reading connections have imported it. That
  session is `idle in transaction`, so a job that terminates such sessions selects it. The interval lasts while the source describes and locks
  all tables of the snapshot.
- **Shows:** the status is `stopped`, with `the upstream reports: invalid snapshot identifier: "00000004-0000000F-1". Change the value upstream, or
  exclude its row from the publication. Then run ALTER SOURCE ... REFRESH.` No value is at fault. Reads of a table without a first snapshot give
  55000. If the snapshot's ordinary session ends instead, the source retries.
- **Without a lock:** a fuzzer met it twice in its first minute. It ran `pg_terminate_backend(active_pid)` on all slots up to 0.2 s after DDL that
  causes a snapshot.
- **86331099:** no. It retries and reaches `running`, so this is a regression.
- **Cause:** `SourceError::stop_if_repeatable` (source/src/error.rs) makes every error of class 22 or 54 fatal. PostgreSQL 15 answers `SET TRANSACTION
  SNAPSHOT` with 22023 once the exporter has ended (`Snapshot::create_slot` and `read_ranges` in source/src/postgres/snapshot.rs).

**Fix.** A failed import of a snapshot is a failure of the connection, whatever its SQLSTATE, so the source starts again. **Cost:** none.

**Test.** `a_snapshot_starts_again_if_its_exporting_connection_ends` in `crates/tidemark/tests/sources/snapshots.rs`.
