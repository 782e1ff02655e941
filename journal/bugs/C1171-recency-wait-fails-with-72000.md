# C1171: a read with `real_time_recency` gives 72000 after its frontend was cut off

**Found by** seed 102 of `crates/tidemark/tests/sources/fault_schedules.rs` with 25 steps, when that test was new.

**How it showed.** A frontend could not send for 7 s. An autocommit read then failed with "timestamp ... is no longer readable in "tms_progress"". Such a statement must run again instead.

**Cause.** The wait reads the progress table under a hold of its own, which had expired. That read precedes the statement's snapshot, so the retry for lost snapshots did not cover it.

**Fix.** The wait reads the table again at the next timestamp.

**Cost.** None.

**Test.** `the_wait_for_an_upstream_outlasts_the_holds_of_its_frontend` in `crates/tidemark/tests/sources/read_waits.rs`. It fails on a06c800f.
