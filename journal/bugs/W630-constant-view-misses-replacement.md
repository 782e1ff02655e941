# W630: a subscriber of a constant view never receives its replacement

**Found by** the tests of the promises.

**Cause.** Without an input and without `PROGRESS`, the next due time is the end of time. The wait for its publication did not watch the catalog, so it also missed a
`DROP` or a `REVOKE`. A temporal query without a table waited in the same way until its next change.

**Fix.** That wait also ends at a change of the plan or a lost privilege.

**Cost.** One more waker for each subscriber that waits for a publication.

**Test.** `a_subscriber_without_inputs_or_progress_receives_a_replacement` in `crates/tidemark/tests/live_changes/subscriber_plans.rs`.
