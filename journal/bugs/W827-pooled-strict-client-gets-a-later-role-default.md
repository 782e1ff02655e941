# W827: behind pgbouncer, a strict client gets a stale default that its role receives later

**Found by** a test of the fix of [W625](W625-pooled-strict-client-gets-a-stale-mode.md), which assumed that all sessions of a pool start in the same mode.

**Cause.** A session that was strict from its start reported no mode, also after an explicit `SET`. So the pooler had nothing to restore in a later session.

**Fix.** A session reports its mode whenever something has set it.

**Cost.** After `SET` or `RESET`, `DateStyle` names the strict mode too.

**Test.** `a_strict_client_of_pgbouncer_stays_strict_in_a_session_with_a_later_default`.
