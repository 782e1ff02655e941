# C1034: upstream commands that change no row cause snapshots

**Found by** a test of sources on real processes. It is a regression of the fixes of D914 and W941: 86331099 and f5b7a5d5 pass the script.

**How it shows.** With `FOR TABLE ... WITH (publish_via_partition_root)`, `GRANT SELECT (id, name) ON customers`, which names all columns, causes a snapshot of that table. All tables
of the source then wait for every open upstream write transaction: a read of another table with `real_time_recency` timed out after 15 s. The rows are right afterwards.

These caused one snapshot per table, in one run each: `SET STATISTICS` of a table's only column; `CLUSTER ON` a partition's identity index; `pg_stat_reset()`; and removing an object
from an unrelated publication. The last two affect tables with a row filter, and published partitions.

**Cause.** `attachments` (the least `xmin` in `pg_attribute`), `identity_version` and `filter_version` in `crates/source/src/postgres/describe.sql` detect upstream changes that were
reverted between two checks. These commands change the same values.

**Status.** Open, and no fix was tried. Without those values, a reverted change would leave wrong rows again. `tests/known_issues/column_grant_stalls_source.py` shows it.
