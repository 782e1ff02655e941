# W625: behind pgbouncer, a strict client gets a stale mode if its role has a stale default

**Found by** the tests of drivers.

**Cause.** The mode travels in the reported `DateStyle`, but only did so for a session that had started strict. [The decision](../decisions/pooled-isolation.md) left the others
alone, because a reset to their first mode could weaken them. Settings of roles came later, and made such sessions common.

**Fix.** A session that starts in a stale mode always reports its mode. A `DateStyle` without a mode only tightens the session.

**Cost.** A pooled client that sets its own `DateStyle` can get a stricter mode than its role's, and so wait for a lagging view.

**Test.** `clients_of_pgbouncer_keep_their_isolation_if_their_role_has_a_stale_default`.
