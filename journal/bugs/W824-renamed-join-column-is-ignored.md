# W824: a rename that changes the key of a natural join is ignored

**Found by** a test of the fixes of W601 and [W632](W632-whole-row-passes-a-column-rename.md). 86331099 has it too.

**Cause.** Binding with the former names also restored the join's former key, so the plans were equal.

**Fix.** A natural join counts as depending on all column names, like a whole-row reference, so such a rename ends the subscription with 72000.

**Not covered.** A client that puts a new name into its statement can make it mean another column, as when an inner table of a subquery has that name too.
The server cannot tell that from any other change of a statement between two resumes.

**Cost.** Any rename or added column ends a subscription with a natural join once its statement is invalid.

**Test.** `a_natural_join_does_not_pass_a_rename_that_invalidates_its_statement`.
