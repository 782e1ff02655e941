# W910: behind pgbouncer, `SET transaction_isolation` is lost if the pooled session already has that mode

**Found by** a test of the fix of [W827](W827-pooled-strict-client-gets-a-later-role-default.md), with real processes and JDBC.

**How it showed.** Two clients selected the strict mode in one pooled session. The second became `serializable`, its role's default, in its next session, and missed an acknowledged write.

**Cause.** `DateStyle` was reported only when its text changed, and the pooler learns a client's mode from that report alone.

**Fix.** Every statement that chooses the session's mode causes a report.

**Cost.** One more `ParameterStatus` message after such a statement.

**Test.** `a_client_of_pgbouncer_keeps_a_mode_that_its_session_already_had`.
