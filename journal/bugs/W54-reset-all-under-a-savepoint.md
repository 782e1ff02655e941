# W54: `RESET ALL` under a savepoint gives a strict transaction a stale snapshot

**Found by** the second tester of the core, by reading.

**How it shows.** A session whose connection option is a stale mode starts a strict transaction. After `SAVEPOINT; RESET ALL` its mode is
stale. `ROLLBACK TO` restores the strict mode, but would keep a snapshot from in between.

**Cause.** `RESET ALL` kept the isolation only once the transaction had a snapshot.

**Fix.** It also keeps it under a savepoint, where `SET` refuses a change.

**Cost.** None.

**Test.** `reset_all_under_a_savepoint_keeps_the_mode_of_the_transaction`.
