# C1280: a role without privileges disconnects the pooled clients of every other role

**Found by** a test of the fix of [W626](W626-outcome-check-behind-a-pool.md), of which it is a regression. 4,200 calls of `pg_terminate_backend` with unused identifiers ended every pooled client that had read its own.

**Cause.** The list had one time of eviction for all roles.

**Fix.** It has one for each role, and evicts from the role with the most entries. **Cost:** an insertion into a full list counts its 4,096 entries.

**Test.** `the_calls_of_one_role_end_no_client_of_another`. It fails with one time of eviction for all roles.
