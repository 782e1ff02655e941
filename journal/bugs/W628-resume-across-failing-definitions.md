# W628: a resume omits changes if a view was replaced twice while its query failed

**Found by** the recorded load.

**How it showed.** The subscriber kept a row of the first definition, and got the difference between the second and the third. With a failing definition
between two equal ones, every resume gave 22012.

**Cause.** A switch of the plan subtracted a snapshot of the previous plan. If that plan had only failed, the client still had the rows of the one before it.

**Fix.** The subscription keeps the last plan that had a result, and subtracts its snapshot. A switch that only removes added columns does so too in that state.

**Cost.** None, apart from one more catalog in memory after a switch.

**Test.** `a_resume_passes_definitions_that_have_only_failed` in `crates/tidemark/tests/live_changes/subscriber_plans.rs`.
