# C607: leaked prepared statements kill a frontend

**Found by** a test of overload. 20 sessions with 1,465 prepared joins each took a frontend to 642 MiB, and no statement failed before that.

**Cause.** Prepared statements, cursors and savepoints were limited only by their number in each session.

**Fix.** Each further one asks the pool. A session that has 32 of a kind is refused two steps below the limit, and any other at the limit, so a leak leaves memory for the other sessions.

**Test.** `crates/tidemark/tests/resource_limits/session_objects.rs`.

**Cost.** A named `Parse`, `Bind` or `SAVEPOINT` can get 53200 on a full frontend.

**Wrong guess.** Plain savepoints share their settings, and 144,000 of them fitted a limit of 128 MiB. The test needs a `SET` after each.
