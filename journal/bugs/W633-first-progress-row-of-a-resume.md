# W633: the first progress row of a resume precedes the position

**Found by** the tests of the promises.

**How it showed.** A client resumed `AS OF p - 1` from a progress row at `p`, and got a first progress row at `p - 1`. Applying the rule again repeated the changes at `p - 1`.

**Cause.** Every subscription began with a progress row at its start time. An earlier manual excluded that row from the rule.

**Fix.** Restoring the sentence would have left a timestamp that decreases across a reconnect. So a resume begins with a progress row at `p`, and with none if its
query fails at `p - 1`. The guide excludes the first row of other statements again. The fault checker now requires that row at `p`.

**Cost.** A program that compares the first row of a resume with its `AS OF` time sees 1 ms more.

**Test.** `the_first_progress_row_of_a_resume_does_not_precede_the_last_one` in `crates/tidemark/tests/live_changes/subscriber_plans.rs`.
