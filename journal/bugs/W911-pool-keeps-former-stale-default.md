# W911: behind pgbouncer, new clients keep a stale default that their role no longer has

**Found by** a test of the fix of [W625](W625-pooled-strict-client-gets-a-stale-mode.md), of which it is a regression.

**How it showed.** The role's default became strict, and all pooled sessions ended. A new client was still `serializable`, and missed an acknowledged write.

**Cause.** The handshake reported the role's mode in `DateStyle`. pgbouncer gives the settings of its first session to every later client, so that default looked like each client's choice.

**Fix.** A stale mode that no statement has chosen is reported as `transaction_isolation=default`, and setting that resets the mode of whichever session it reaches. `RESET` ends a choice.

**Cost.** None.

**Test.** `a_new_client_of_pgbouncer_gets_the_present_default_of_its_role`.
