# C10: held times are lost without a fault

**Found by** four testers: of the recorded history (`snapshot_lost_without_fault.py`), of the operator's tools
(`rolling_restart_fails_transactions.py`), of streams (`as_of_read_is_compacted.py`) and of stress (`leaked_snapshots_revoke_oldest.py`).

**How it showed.** 72000 in a transaction of 6 s after workers were added, or after a rolling restart at replication factor 2; in an `AS OF` query
that had started at a readable time; and in the oldest transaction of a frontend with more than 8,192 snapshots.

**Causes.**
1. A new replica starts 5 s back. Moves and `/readyz` compared only uppers, so the last replica with an earlier held time could leave.
2. An `AS OF` query took only a snapshot hold, which keeps nothing once the indexes have passed its time.
3. A report of holds listed only the newest 8,192 snapshots.

**Fix.**
1. A worker marks a replica as incomplete while a hold precedes its start and the partition has another replica. The mark is part of the frontier
   report, so the leader never sees the replica hydrated without it. An incomplete replica has not caught up, and its worker is not ready.
   `--hold-wait-timeout` (60 s) ends the wait. `tidemark drain` names what it waits for when it times out.
   If a transaction precedes the usual start but is within the default history, the replica starts 1 s after the beginning of that history.
2. The query takes a `historical` hold on its collections, which ends with it.
3. The limit is gone. The sessions bound the report.

**Wrong guess.** That waiting alone suffices. The rolling restart then waited 55 s for the open transaction, which waited for the restart and
ended with its idle timeout. Hence the earlier start.

**Rejected, by reading.** Keeping the start of each replica in the leader: after an election all replicas would look new, and every worker would turn unready.
`read` holds for `AS OF`: they keep the indexes too, are limited to 60 s, which does not cover the end of `RETAIN HISTORY`, and linger for 5 s, so
a client that polls one timestamp would keep it for good. Covering surplus snapshots with an earlier standing hold: that keeps every change of every collection.

**Cost.** With the defaults a move of a view older than 5 s usually takes 5 s longer, and a restarted worker with replicated views is ready 5 s
later; up to 55 s with an old transaction. Rebalancing moves a few ranges at a time, so it slows down accordingly. Frontier reports and summaries have
a new field. A frontend with 20,000 leaked snapshots sends 2.4 times the earlier maximum of holds.

A transaction that outlasts the wait is served by the [fix of K25](K25-rebuild-ends-transactions.md).

**Limit that remains.** An `AS OF` query can get 72000 if it starts
within the 0.2 s that a hold takes to arrive, counted from the end of the history.

**Tests.** `held_times::*` (operations), `leases::tests::the_snapshots_of_the_most_sessions_are_all_reported` (timeline).

**Expected failure.** `tests/known_issues/stopped_view_withholds_archive.py`. It covers the subscription to archived times of a stopped view. The 72000 at the end of the history is a race of 0.2 s, and has no script.
