# W626: behind pgbouncer, the check after a lost connection misses a later commit

**Found by** a test of suspected wrong answers.

**Cause.** The guide said to store `pg_backend_pid()` at the connect. Behind a transaction pool, that names an arbitrary session.

**No check by the server can work there.** The write may not have reached the server at all: it can wait in the pool's queue for any time, and is then indistinguishable from
another client's new statement. Reading the identifier inside the writing transaction covers a block, but terminating that session can end another client's work.

**Fix.** The guide says that the check is wrong behind a pool, and names the remedy that needs none: a unique key, with which at most one of the original and its repetition commits.

**State.** Open. `tests/known_issues/pooled_outcome_check_misses_commit.py` is its expected failure.
