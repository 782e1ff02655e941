# D15: a replay gives up all its times at the first error

## How it showed

The testers of streams and of leads found three ways to a permanent gap in retained history: a restart of a worker whose view has a large output per
input, a moment above `--view-memory-limit-bytes`, and `AS OF` scans of another role that exhausted an ingest worker's limit for reads from disk.

## Cause

The outputs of a whole advance stayed charged to the dataflow's memory. Any error but a compacted input ended the replay and discarded its prefix.

## Fix

- A replay steps one timestamp at a time, and copies each output out of the dataflow's account.
- `ReplayPlan` divides the history into pending, restored and lost segments. A segment is lost only if an input lacks it or the view fails there.
  The end of a failing interval is found by doubling a distance and then bisecting it.
- A failure of an input or of the disk is retried for 10 minutes.
- A segment before a gap is replayed again with a snapshot in the worker's files.

The first plan was only to keep the prefix. That is not enough: a worker reads an old time by undoing changes from the present, and an archive needs a
snapshot from each new process, so nothing could have read the prefix. The expiry of files also deleted every snapshot outside an archive.

## Cost

Up to about 30 snapshots for a failing interval. The archive waits during them and during the retries, and its inputs keep their changes.
Times between two failed probes count as failing, so a recovery that is shorter than the failure before it can be lost. Probing every timestamp would cost
one snapshot at the memory limit for each.

## Tests

`the_output_of_a_replay_does_not_count_toward_the_memory_limit` and `only_the_times_above_the_memory_limit_are_missing_from_the_archive` in
`tidemark/tests/history/replays.rs`, and the tests of `compute/src/replay_plan.rs`. The retry after an input's 53200 has no Rust test, because that limit is at least 1 GiB.

## Short recoveries

That estimate was too high for most views: one without `mz_now()` can recover only when an input changes. After a failed snapshot the replay now reads on
to the next change, and probes exactly there. It does so until the failed snapshots of one restoration have taken 60 s, and then searches as before, as it always does for a temporal view.
Without a bound, a view that fails under steady writes would need more probes than time passes, and its archive would never continue.

The archive can wait 60 s longer. `only_the_times_above_the_memory_limit_are_missing_from_the_archive` now has a recovery of a few cuts between two failures of 1.5 s.
The times at which a view does exceed its limit have no result to retain: a read gave 53200 at those times too.

## Temporal views

A temporal view changes only when an input does or a row reaches a bound. Before each snapshot, the replay now computes the next bound from the input rows, which
needs no state, and probes exactly at the earlier of the two. That costs one more pass over the snapshot of a temporal view's replay.
Test: `a_temporal_view_restores_a_few_milliseconds_between_two_failures` (history).

The search remains for a temporal filter that reads a join or an aggregate, because its bounds need the state that may exceed the limit
(`short_recovery_is_not_archived.py`), and after the 60 s. Each probe is a snapshot at the limit, so no bound on the archive's delay covers any number of them.

## The end of the searches

The search and both timeouts are gone, and the failing times are stored as an error: see [the decision](../decisions/retained-history-waits.md). It was wrong
that the bounds need the state that exceeds the limit. Only the rows that reach a temporal filter before the failure matter.

Tests: `a_short_recovery_of_a_temporal_filter_over_an_aggregate_is_archived` and `exactly_the_times_above_the_memory_limit_are_archived_as_an_error` (history).
