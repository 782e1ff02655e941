# K25: an open transaction gets 72000 when an unreplicated view is rebuilt

**Found by** the fault tests (journal/decisions/snapshot-retries.md, `rebuild_ends_transaction.py`).

**How it showed.** The transaction's second read of the view failed, within the default history. C10 was the same error 60 s after a move.

**Cause.** The new replica started from a later snapshot. A transaction holds one timestamp and no changes, so no replay could reach it.

**Fix.**
- The first build on a worker starts at the oldest snapshot hold within the default history, at most `--hold-wait-timeout` earlier than usual.
- For any earlier time, the view computes a snapshot of its own from its inputs when a transaction reads it, and keeps it in a file until the
  transaction ends. The tables have that time, and an input view does the same in turn.

Frontends mark the snapshots of transactions that have a result. Only those get a snapshot: after an outage, hundreds of first statements wait at different
times, and a retry serves them sooner.

**Cost.** A rebuild beside an open transaction catches up over up to 9 s instead of 5 s. Each older time costs a second hydration, and each read of it
scans a file. `HoldKind` has a new variant, and a transaction older than 0.5 s is listed twice in reports and compactions.

**Limit that remains.** A view starts none of the snapshots that were requested together after 10 s. Those transactions still get 72000.
`rebuild_ends_queued_transactions.py` in `tests/known_issues` shows that.

**Tests.** In `operations/held_times.rs`: `a_transaction_within_the_default_history_survives_the_loss_of_the_only_replica`,
`rebuilt_views_compute_the_time_of_a_transaction_that_precedes_all_history` and `an_idle_transaction_delays_a_drain_only_until_the_timeout`.
