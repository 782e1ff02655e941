# C661: one failing row blocks ALTER

**Found by** a test of the catalog.

**How it showed.** While a view divided by zero, its `SET CLUSTER` and `RENAME COLUMN`, and the widening of its table, gave 22012.

**Cause.** These statements stage a definition, and staging refused every error in the result.

**Fix.** Staging refuses errors only if the view, or a plain view that it reads, gets [another query](C657-set-cluster-hides-history.md).

**Test.** `live_changes/stalled_views.rs`, `a_failing_row_blocks_only_another_query`. The end-to-end test fails on 86331099.

**Cost.** An error that only a wider type causes does not fail the `ALTER`. It fails reads, as a new row would.
