# W609: rows under a changed upstream key overwrite each other

**Found by** a test that followed the public bug reports of similar systems.

**How it showed.** The key changed from `(id)` to `(id, revision)`. A second revision replaced the first, and the source then stopped with that state.

**Cause.** The batch committed before the next periodic check of the catalog.

**Fix.** The upstream repeats a table's `Relation` message after any DDL on it. A batch with such a message waits for a check. The stream can deliver
a commit before other sessions see it, so the check first waits until `pg_current_snapshot()` includes that transaction.

**Cost.** One more check after each invalidation upstream, such as by `ANALYZE`. The wait is skipped if `synchronous_standby_names` can match the
source, because the commit may then wait for it; W1130 has narrowed that. A table that is already wrong and stopped must be dropped and added again.

**Test.** `no_row_that_follows_a_changed_key_is_committed` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails on 86331099. The wait for
visibility has only a unit test of its comparison.
