# C1000: a position is resumable for only 10 s if a plain view moves to another one that is replaced right afterwards

**Found by** a test of the fix of [C922](C922-resume-lacks-intermediate-input.md).

**Cause.** That fix took only the ended definitions that had also begun within the time of a resume. An older one can be reached by a replacement or a rename just before its end.

**Fix.** Every definition of a plain view that has ended with other inputs counts, from its end.

**Cost.** While anything is subscribed, the former inputs of a replaced plain view keep their history for 60 s.

**What remains.** An old plain view that is dropped right after such a move is not covered.

**Test.** `the_former_input_of_an_old_nested_view_is_a_new_input` in `crates/sql/tests/statements/histories.rs`. It was not run without the fix.
