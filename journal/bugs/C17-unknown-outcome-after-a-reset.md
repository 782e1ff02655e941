# C17: one TCP reset gives 40003 at once

**Found by** the tester of recorded histories (`unknown_outcome_after_reset`).

**How it showed.** Sessions that updated one row got 40003 within a second of a reset connection, although no node had failed.

**Cause.** After an unanswered copy, a rejection in the same term is not final, because that copy can still arrive. The route reported that
as an unknown outcome immediately.

**Fix.** For a transaction of one log, the route waits until the attempt's deadline is published and sends the same identifier again. The leader
then answers `Committed` or `Aborted`, and only after `Aborted` does the client draw a new identifier. A prepare needs no wait: it cannot commit
unless the client asks the coordinator.

A leader that remembered its rejections could answer finally at once. That needs another bounded table in the sequencer, for a rare case.

**Cost.** A statement whose resent copy conflicts waits for up to 10 s.

**Test.** `a_reset_connection_only_delays_conflicting_writes` in `crates/tidemark/tests/fencing/retries.rs`.
