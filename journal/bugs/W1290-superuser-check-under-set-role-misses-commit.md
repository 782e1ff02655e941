# W1290: behind pgbouncer, a superuser's outcome check under `SET ROLE` misses a commit

**Found by** a test of the fix of [W1281](W1281-pooled-check-under-another-role-misses-commit.md), as its remainder.

**Cause.** The second entry named the session user, also if that was a superuser, so it did not apply to the clients of other roles.

**Fix.** A superuser's entry applies to all roles. **Cost:** none.

**Test.** `a_termination_under_set_role_applies_to_the_clients_of_the_session_user`, whose writer now has another role.
