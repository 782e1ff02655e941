# C186: a rolling restart waits for a transaction that a32ec70 did not wait for

**Found by** a tester of [snapshots at the present](../decisions/snapshots-at-the-present.md).

**How it shows.** A view of age 8 s has two replicas, and a transaction that has read it is idle for 6 s. Both workers restart in turn, each after `/readyz`.
a32ec70 takes 0.4 s, and the transaction continues. Now the restart ends only when the transaction fails with 25P03 after 60 s.

**Cause.** The first replica starts at the transaction's time, as its log shows, so it is unready until the default history has passed that time. By then the transaction
precedes the default history, and the second replica cannot start there. `View::find_start_before_transactions` avoids this by starting at the beginning of the
default history, but `SnapshotStart::prepare_attempt` moves that start forward to the held time.

**Fix.** `prepare_attempt` keeps its earlier start if the held time is older than the lookback.

**Test.** `a_transaction_within_the_default_history_survives_a_rolling_restart` missed this because its view was younger than 5 s. It now waits that long.
