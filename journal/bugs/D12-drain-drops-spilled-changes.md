# D12: a drain does not move spilled changes

## How it showed

The tester of the operator's tools found it. With a retained view down and its input's changes spilled, three drains made 150 of 150 retained times unreadable.

## Cause

A new replica starts from a checkpoint, which has only the changes in memory. Spill files stayed on the old worker, and a drain waited only for archives.

## Fix

A table's replica that lacks held changes copies them from the other replicas into spill files. This covers every hold, so also a subscriber's resume history, an
empty disk and a damaged spill file. Workers report the logs whose history is complete. A retiring replica stays until every replica that is up, and a majority,
reports its log.

## What else was considered

Waiting until the `archive` hold has passed the new replica's start is simpler, but blocks a drain for as long as a view is down, and does nothing for an empty disk.
Putting spilled changes into checkpoints would rewrite them at every checkpoint. `FindSpan` needs a registered replica, which a restarted retiring replica may
never get, so `FindChanges` answers from files alone.

## Cost

A drain takes as long as the copy. A worker that cannot write the files waits only for those under an `archive` hold. One request and one report in protocol version 3.

## Test

`a_drain_moves_the_spilled_changes_that_a_stopped_view_needs` in `tidemark/tests/history/replacements.rs`, and
`a_retiring_replica_stays_until_its_successor_has_the_history` in `coordinator/src/tests/mod.rs`.

## A regression: two dead retiring members

A tester of the fix found it. A member died, and so did its replacement before it had joined. The next one stayed at 503, and no drain of the log returned.
Retiring members that were down counted against half of `replicas`, so two made every comparison inconclusive, and only a conclusive one clears `retiring`.

Now an archive without a gap, from the required since to the first comparison after the peers went down, is complete however many are down. Otherwise the
drained retiring members that are down count as one, so a drain ends the wait. Ignoring all retiring members was rejected: two that return may be the only
ones with a time, and the metadata cannot tell a member that never joined from a former voter.

Cost: times that only two drained, dead workers have are given up. A copy with a gap, or of a stopped view, waits until one of two dead members returns or
both are drained. Still open: with `--log-replicas=1`, a retiring worker that dies for good before its history is copied blocks the replacement.

Tests: `a_replacement_ends_although_two_retiring_members_are_dead` and `a_copy_without_a_gap_is_complete_although_two_lost_members_were_not_drained` (fencing).

## A dead sole replica

No rule can tell a worker that will return from one that will not, so the operator says it: `tidemark drain --discard-history`. The leader then removes the worker
from `retiring`, if it is down and the successors are the confirmed, recoverable voters. A flag on the node would have needed a stored field, and a rule in each comparison.

Tests: `a_drain_discards_the_history_of_a_dead_sole_replica_only_on_request` and `discarding_history_does_not_discard_the_only_replica_of_a_log` (history).

## Two drained, dead workers

A later test of the operator's tools showed the cost above with a plain `drain`: both workers returned intact, and the times that only they had were gone.
Since `--discard-history` exists, drained members no longer count as one. A copy without a gap is still complete however many are down, and that check now starts at the
`ALTER` that began the retention. Otherwise the drain waits until a worker returns or the operator discards its history.

Test: `a_drain_of_two_dead_workers_keeps_the_times_that_only_they_have` (fencing). It fails on 86331099.
