# C903: one `INSERT` under a view with indexes takes a compute worker to 2.3 times its memory limit

**Found by** a test of the part of [C605](C605-indexed-write-kills-all-replicas.md)'s fix that had no test. A view with 12 indexes on a long text received 29 MB, and its worker of 256 MiB peaked at 600 MiB, also at the rebuild.

**Cause.** The check was in `HostedPartition::append`, which neither a snapshot nor a large step uses. The maintenance could also add the indexes again during the append.

**Fix.** The store itself checks, before each 64 rows that it adds to the indexes. For a snapshot it uses the lower threshold of index builds.

**Cost.** A check of the pool for batches with over 64 KiB of index items. The estimate takes whole rows as keys, so near the limit an index can be dropped needlessly, and reads scan until it is built again.

**Test.** `the_indexes_of_a_view_yield_to_a_large_change_and_to_a_rebuild` in `crates/tidemark/tests/resource_limits/view_totals.rs`, which fails without the fix.
