# C35: a statement that keeps failing blocks its table's feed

**Found by** the tester of the core.

**How it shows.** Beside a `DELETE` of K26 or an `UPDATE` of C34, a write that reads nothing waits for up to 30 s and gets 57P03.

**Cause.** Each 40001 reserves again, and `replace_reservation` does not admit the waiting writes in between.

**Fix.** A failed attempt releases its reservation. The next one follows after at least as long as that was held, and at least 250 ms. The attempts in
between reserve nothing. Admitting the waiting writes in `replace_reservation` would not have helped those that span logs, which wait in their frontends.

**Cost.** A statement whose reserved attempt fails, as behind an older reservation, commits later. In one run of 10 s, 12 sessions that
update the same 300 rows committed 415 statements instead of 495.

**Test.** `a_statement_that_keeps_failing_lets_the_feed_commit`.
