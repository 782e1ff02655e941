# W775: a table with a foreign partition lacks its rows

**Found by** a later test of sources.

**How it showed.** The source had only the rows of the local partitions, and was `running`.

**Cause.** Nothing refused a partition whose changes PostgreSQL does not send.

**Fix.** That of W620.

**Cost.** Such tables cannot be followed.

**Test.** `a_foreign_partition_is_refused` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails on 86331099.
