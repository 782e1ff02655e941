# W1282: after pgbouncer has moved to a restored deployment, the termination of a connected client has no effect

**Found by** a test of the fix of [W626](W626-outcome-check-behind-a-pool.md), as its remainder.

**Cause.** A client's identity had a metadata version of the original deployment, and the restored one counts from the start. Its terminations therefore seemed to precede the client.

**Fix.** Both have the timestamp of the cut instead. **Cost:** none. The clock of the restored deployment must not be behind the original's last change of metadata.

**Test.** `a_termination_under_set_role_applies_to_the_clients_of_the_session_user` gives its client an identity with a timestamp, which exceeds every version. The tester's script has the restore.
