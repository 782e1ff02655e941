# X40: a replaced definition is readable through another view

**Symptom.** A role owns `report`, which reads the view `quotes`. It loses `SELECT` on `quotes`, and the table gains rows at `t`. The role
replaces `report`. The owner of `quotes` narrows that view and grants it again. `TABLE quotes AS OF t` is refused, but `TABLE report AS OF t`
returned all rows of the wide definition, which the role had never been allowed to read. No release has this bug.

**Cause.** `check_view_definitions` tested the privilege of the timestamp only for the reader and the view that it names. For the owners
below it tested only the current grant, which is on the narrow definition.

**Fix.** If an input has been replaced, the owner of the view that reads it must also have had `SELECT` at the timestamp.

**Detection.** By reading the check, and then on real processes. 14 random histories of 22 DDL statements compared `AS OF`, prepared reads
and resumes with the answers of each time, and found nothing: their oracle accepts rows after 42501, because a later grant covers earlier times.

**Test.** `a_later_grant_to_a_view_owner_does_not_cover_a_replaced_input` in `crates/sql/tests/statements/histories.rs`.
