# C621: a view that cannot use a widened column stalls the source

**Found by** a test of sources.

**How it showed.** The source took 11 snapshots in 33 s, and discarded each with "operator does not exist: date + bigint".

**Cause.** Every error of the committer counted as transient.

**Fix.** An error from binding the views stops the source with its remedy.

**Cost.** One snapshot is still read before the stop. Any role that may define a view over the table can so cause a stop at the next widening.

**Test.** `a_view_that_cannot_follow_a_wider_column_stops_the_source_with_its_remedy` in `crates/tidemark/tests/sources/reverted_changes.rs`. It fails
on 86331099.
