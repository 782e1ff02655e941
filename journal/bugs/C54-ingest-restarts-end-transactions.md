# C54: a rolling restart of the ingest workers ends open transactions

**Partly open. Found by** a tester of the fix of C10 (`ingest_rolling_restart_ends_transaction.py`).

**How it showed.** A transaction was older than a checkpoint and the default history. Three restarts, each followed by `/readyz`, took a few seconds, and its next read gave 72000.

**Cause.** A checkpoint has no earlier row versions, and the readiness of an ingest worker considered only held changes.

**Fix.** A new replica's history is incomplete while its indexes lack the time of a transaction and a peer is up, for at most 60 s. That delays `/readyz` and a drain.

**Cost.** Up to 60 s for each restart or drain beside an old transaction, also when no peer has that time any more.

**What is open.** A transaction that outlasts the waits, which take 2 minutes with three replicas, still gets 72000. Not built: copying every table from a peer once for
each such transaction, or keeping pinned versions in checkpoints, which changes their format.

**Tests.** `a_restarted_ingest_worker_is_not_ready_while_only_its_peers_have_a_held_time` (operations). The script is an expected failure in `tests/known_issues`.
