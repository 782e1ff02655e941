# C132: unrelated grants refuse `AS OF` and resumes

**Found by** a tester of the fix of W71 (`unrelated_grants_hide_history.py`). It was a regression of that fix.

**How it showed.** With `orders` in two schemas of the path, a superuser got 72000 for a time before two grants: `USAGE` on the first schema to another role, and on
a schema outside the path to `PUBLIC`. A repeated `GRANT`, or `NOSUPERUSER` for an ordinary role, had the same effect.

**Cause.** The catalog had the last grant to a role on any schema, and the last grant on a schema to any role, and combined the two. It also recorded statements
that changed nothing, and counted grants that the role did not need.

**Fix.** Grants and memberships have their times by object and grantee, and only real changes are recorded. If a role may search a schema, the oldest reason for
that bounds the time: `SUPERUSER`, a grant to `PUBLIC`, or a chain of memberships that ends at a grant, the owner or a predefined role. The access cannot have
changed while that reason held.

**Cost.** Two more bounded maps in the catalog.

**What stays open.** Only the last time of each grant is known. So a role that may not search the earlier of the two schemas
is still refused the times before any change of its memberships, one of which can have given it that access. Excluding that needs the former memberships of every role, which was not tried.
The script is `unrelated_membership_hides_history.py`.

**Test.** `grants_refuse_earlier_times_only_if_the_access_to_the_schema_can_have_changed` (view_consistency).

**Closed** by the [versioned catalog](../decisions/versioned-catalog.md), which has the former memberships. The test is now `grants_refuse_a_resume_only_if_they_change_the_access_to_the_schema`.
