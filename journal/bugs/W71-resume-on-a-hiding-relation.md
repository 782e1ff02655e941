# W71: a resume continues on another relation

**Found by** a tester of the fix of W4 (`resume_binds_hiding_relation.py`).

**How it shows.** `SUBSCRIBE parcels` follows `public.parcels` while `tenant.parcels` is created earlier in its search path. Its resume follows the new table,
and the subscriber ends with a count of -1.

**Cause.** A running subscription compiled its statement again only after an added column.

**Fix.** It also does so once a name exists that its search path skipped, and ends with 72000 if that name now resolves. Its last position precedes the
new relation, so a resume with the same text is refused.

**Cost.** Such a subscriber must qualify the name or take a snapshot.

**Test.** `a_subscription_ends_when_its_resume_would_follow_other_rows`.

**A second case** was found by a tester of the fix (`resume_follows_granted_relation.py`). For an ordinary role, a `GRANT SELECT` on the new table, or a grant or revocation
of `USAGE`, still moved a resume to the other table. `check_meaning` ignored the compile error 42501, and `check_definitions` knew no times of grants.

**Second fix.** One rule for W71, W72 and W74, stated in `subscribe/definition.rs`. A subscription passes a time only if its statement has the same rows in a catalog of
at least that time. A resume needs each name to have had its meaning since the position.

- A running subscription ends once its search path finds a skipped name. That test compiles nothing, so no error hides it.
- The catalog records when each role's memberships, `SUPERUSER` and `USAGE` grants last changed. The binder also lists the names that follow a found relation in
  the path. Those times count only if a second relation of the name exists, or was dropped since. `AS OF` and stale reads get the same check.

**Rejected.** Refusing after any grant on a schema of the path: the grant to a new role would cost every subscriber of that schema a snapshot.

**Cost.** With one name in two schemas of the path, any change of the role's memberships refuses a resume from before it. Two bounded maps in the catalog.

**Test.** `only_ddl_that_changes_a_name_ends_a_subscription_and_its_resume` (view_consistency).
