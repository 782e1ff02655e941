# W1281: behind pgbouncer, the outcome check misses a commit if it runs under `SET ROLE`

**Found by** a test of the fix of [W626](W626-outcome-check-behind-a-pool.md), as its remainder. The check gave `false` and no row, and the queued write then committed.

**Cause.** A termination recorded the caller's current role, and a commit compares that with its session user.

**Fix.** It also records the caller's session user. **Cost:** two entries for such a call.

**What remains.** A caller that has logged in as a third role may not terminate the writer, and gets `false` instead of 42501 once the named session has ended. It is listed with [W1211](W1211-pooled-client-loses-its-identifier.md).

**Test.** `a_termination_under_set_role_applies_to_the_clients_of_the_session_user`.
