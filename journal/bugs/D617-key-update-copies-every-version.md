# D617: one key update beside many updates of a large row kills all replicas of the log

**Found by** a test that followed public reports on similar systems. One upstream transaction updated a row of 256 KiB 5,000 times, and changed the key of another.

**Cause.** One `MOVE` sent all writes of the cut through `resolve_changes`, which copied every intermediate version of the row into one batch. Without a `MOVE`, the store reserved
twice the sum of those versions for its diffs.

**Fix.** Only the changes from a relative one onwards are resolved, a slice at a time, and a slice keeps the last version of each row. The store sizes its diffs by the rows that
it has saved, not by the number of their updates.

**Test.** `the_intermediate_versions_of_a_row_take_no_memory_beside_a_key_update` in `crates/ingest/src/table_writer.rs`.

**Cost.** Resolved changes are applied in key order from a B-tree instead of a hash map. That was not measured.

**Wrong guess.** The first fix added the changes of each slice to the changelog. That was enough for one hot row, but not for many: [D774](D774-repeated-updates-keep-every-version.md).
