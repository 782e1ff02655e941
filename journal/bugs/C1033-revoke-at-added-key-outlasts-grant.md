# C1033: a `REVOKE` at the time of `ADD PRIMARY KEY` outlasts a later `GRANT`

**Found by** a test of the fix of [X916](X916-drop-after-added-key-undoes-revoke.md). After `REVOKE`, `ADD PRIMARY KEY`, `GRANT` and `DROP TABLE`, the retained history of a view that had read the table gave 72000 for good, also to a superuser.

**Cause.** `ADD PRIMARY KEY` recorded the denial as if it were the table's drop, and the real drop did not remove that record.

**Fix.** A table with a successor records no denial. The successor's privileges decide, at its own drop.

**Test.** `a_grant_after_an_added_primary_key_outlasts_the_drop_of_its_table`, which fails without the fix. It also checks that a revocation without that `GRANT` still holds.
