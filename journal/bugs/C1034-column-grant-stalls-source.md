# C1034: upstream commands that change no row cause snapshots

**Found by** a test of sources on real processes. It is a regression of the fixes of D914 and W941: 86331099 and f5b7a5d5 pass the script.

**How it shows.** With `FOR TABLE ... WITH (publish_via_partition_root)`, `GRANT SELECT (id, name) ON customers`, which names all columns, causes a snapshot of that table. All tables
of the source then wait for every open upstream write transaction: a read of another table with `real_time_recency` timed out after 15 s. The rows are right afterwards.

These caused one snapshot per table, in one run each: `SET STATISTICS` of a table's only column; `CLUSTER ON` a partition's identity index; `pg_stat_reset()`; and removing an object
from an unrelated publication. The last two affect tables with a row filter, and published partitions.

**Cause.** `attachments` (the least `xmin` in `pg_attribute`), `identity_version` and `filter_version` in `crates/source/src/postgres/describe.sql` detect upstream changes that were
reverted between two checks. These commands change the same values.

**Fix.** Each value now needs evidence of the change that it stands for.

- The least `xmin` of the columns counts only together with an invisible row of `pg_inherits` for that table. W941 describes how those are counted.
- The invisible rows of the source's own publication replace the statistics.
- The `Relation` messages of a partition and its root must flag the same identity columns. `identity_version` remains only for a table with a column list, where those flags can mislead (W913).

Requiring a changed `xmin` in `pg_class` too was rejected: `REVOKE` on a table and `GRANT` on its columns usually come together.

**Cost.** That of W941, for every `FOR TABLE` publication with `publish_via_partition_root`. With a column list, `CLUSTER ON` a partition's `USING INDEX` identity still causes a snapshot.

**Test.** `commands_that_change_no_filter_and_no_identity_cause_no_snapshot` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails on a06c800f.
