# W71: a resume continues on another relation

**Found by** a tester of the fix of W4 (`resume_binds_hiding_relation.py`).

**How it shows.** `SUBSCRIBE parcels` follows `public.parcels` while `tenant.parcels` is created earlier in its search path. Its resume follows the new table,
and the subscriber ends with a count of -1.

**Cause.** A running subscription compiled its statement again only after an added column.

**Fix.** It also does so once a name exists that its search path skipped, and ends with 72000 if that name now resolves. Its last position precedes the
new relation, so a resume with the same text is refused.

**Cost.** Such a subscriber must qualify the name or take a snapshot.

**Test.** `a_subscription_ends_when_its_resume_would_follow_other_rows`.

**Still open,** found by a tester of the fix (`resume_follows_granted_relation.py`). For an ordinary role, a `GRANT SELECT` on the new table, or a grant or revocation
of `USAGE`, still moves a resume to the other table. By reading, `check_meaning` ignores the compile error 42501, and `check_definitions` tests no grants of schemas. Nothing is tried yet.
