# C922: a position is resumable for only 10 s if a plain view changes twice in quick succession

**Found by** a fuzzer of subscriptions across DDL. A resume 17 s after two replacements gave 72000 for the input of the first one.

**Cause.** The fix of [C654](C654-resume-fails-after-new-input.md) derived the held collections from the current definitions. One that had ended before the leader's next pass gave no hold, although a resume passes it.

**Fix.** The leader also takes the inputs of the ended definitions of plain views from the catalog's history.

**Cost.** Those inputs keep 60 s of history for 60 s.

**Test.** `a_position_outlives_the_default_history_of_an_input_between_two_quick_replacements` in `crates/tidemark/tests/history/changed_inputs.rs`, which fails without the fix.
