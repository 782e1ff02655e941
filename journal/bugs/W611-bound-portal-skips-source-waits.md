# W611: a portal that is executed after a `Sync` skips the waits for sources

**Found by** the tests of sources, with asyncpg's cursors.

**Cause.** [W9](W9-portal-sees-later-writes.md) made such a portal start at the `Sync`. That path did not wait, and `Execute` waited only for an unstarted portal.

**Fix.** Both paths wait. A portal that starts early never counts as its transaction's last statement.

**Cost.** None.

**Test.** `nothing_reads_a_table_before_its_first_snapshot` in `crates/tidemark/tests/sources/read_waits.rs`.
