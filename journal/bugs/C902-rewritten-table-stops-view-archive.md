# C902: a table that is rewritten while a retained view is down stops that view's archive

**Found by** a test of large commits under small memory limits. Each row of a table of 80 MB was updated once while the only compute worker was down. After its restart, the view's archive never
advanced and its retained times hung, although every node was ready. 86331099 has it too.

**Cause.** A replay starts with a snapshot of its input at the archive's upper. The ingest worker undoes all later changes in memory, as whole old and new rows, which was twice the table. The replay repeated that 53200 for ever.

**Options.** Sending the changes unconsolidated, as a backup does, would show the view rows that never existed at that time, and their errors.

**Fix.** After 53200, the snapshot of a stream divides the rows by their hash into four classes, recursively, and sends one class after the other (`RowClass`, `serve_members`).

**Cost.** Each class reads the table and the files again. The first attempt still takes the free memory of queries before it fails.

**What remains.** A query `AS OF` such a time gives the documented 53200.

**Test.** `a_retained_view_is_replayed_from_before_a_rewrite_that_exceeds_the_memory` in `crates/tidemark/tests/resource_limits/scan_copies.rs`.
