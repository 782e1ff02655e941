# D774: a change feed that updates the same rows repeatedly kills all replicas of its log

**Found by** a test that followed a lead on unchanged TOAST values. A `COPY ... WITH (CHANGES)` of 6 MB updated each of 10,000 rows of 2 KiB 60 times. It was acknowledged, and the workers were
then killed 69 times in 60 s.

**Cause.** Each slice of 8,192 changes added its own net changes to the changelog, with the whole old and new rows. That made 2.4 GB of intermediate versions, while admission charged at most twice the table.

**Fix.** The slices of a cut only change the rows, and the changelog gets their net changes after the last one. The cut then needs what admission charges. Only a shortage of memory
makes it record earlier changes, and those go to disk: [large cuts](../decisions/large-cuts.md).

**Test.** `repeated_updates_of_more_rows_than_a_slice_leave_one_change_each` in `crates/ingest/src/table_writer.rs`, and `a_change_feed_that_updates_the_same_rows_repeatedly_fits_the_memory` in
`crates/tidemark/tests/resource_limits/large_cuts.rs`.

**Cost.** A large cut reads its rows a second time after they have left the cache, and each write takes the lock of its table once more. Neither was measured.
