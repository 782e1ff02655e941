# W632: a whole-row subscriber keeps its old rows after `RENAME COLUMN`

**Found by** the tests of subscriptions.

**How it showed.** The subscriber kept `{"status": ...}`, and its resume with the new name retracted `{"state": ...}`.

**Cause.** The invariant assumed that nobody resumes where the statement is invalid. The manual says to resume there with the new names.

**Fix.** The binder records that rows can contain column names. Such a statement ends with 72000 where it is invalid and an input has other column names,
or further columns. So does one whose `current_schema()` or schema constant has changed. A statement that stays valid gets the difference, as before.

**Cost.** The record is per statement, so a rename in another input than that of the whole row ends it too.

**Test.** `a_whole_row_does_not_pass_a_rename_that_invalidates_its_statement` in `crates/tidemark/tests/live_changes/subscriber_plans.rs`.
