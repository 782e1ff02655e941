# Stored materialized views after an upgrade, and positions that a history does not contain

## Problem

Format 1 stores the bound plan of a materialized view. Fixes in the binder (order of aggregates, JSON builders, `char(n)`,
barriers) therefore did not reach existing views, and `SHOW CREATE` described other rows than the view had.

## Options for the plans

| Option | Why not, or why |
|---|---|
| Tell operators to recreate views | A note is no fix, and recreating loses grants, indexes and history |
| Bind again on every node when it loads the catalog | Replay of the coordinator's log would depend on the build, and the result on when a node loads: replicas could differ |
| Drop and create each view from a frontend | New identifiers, no history, and the old rows are served until it has run |
| **The leader binds before its first cut and stores the results** | Chosen. The command states results, as all do. No worker can register before that cut, so no dataflow ever has the old plan |

The restore tool applies the same operations to the backup's catalog. Binding runs on a blocking thread, because thousands
of views could otherwise delay Raft's heartbeats. All plans are in one command, whose limit is 256 MiB.

A query that no longer binds gets a plan that fails. Keeping the old plan would serve the answer for which the form was refused.
Conservative refusals (`COLLATE "C"` on a column, `char[]`, mixed record types, casts of `int2vector`) do not apply to stored
text: the first version applied the last one, and the format fixture no longer opened whole.

Binding again can also break a correct view, if its zone is recovered wrongly. The first version read the zone only from scalar
calls and `timestamptz` constants, and would have moved `jsonb_agg(due_at)`, `generate_series` and a folded `::date` to UTC.
`fixtures/format-1/corrected.sql` has each case.

History is replayed from the inputs, so it follows the new plan and nothing is lost. Raising the since would have erased it.

## Resumes across the upgrade

The first guess was to refuse a resume only where the plan changed. That is not enough: regular expressions, `numeric`, zone rules
and JSON output changed under identical plans, and the query of a subscription is not stored at all. So every resume from before
the first cut of the first epoch is refused, except for columns of one table.

## Resumes after a rollback of all directories

The identity survives such a rollback. But the lost times lie between the last cut of one epoch and the first cut of the next.

- `SkippedTime` cannot serve: it merges intervals, and includes times with cuts.
- "No client has a position in such a gap" was wrong twice. A temporal filter produces progress rows there, so those queries are
  exempt; refusing them would break exactly-once alerting after an ordinary failover. `UP TO` and `AS OF` can also name such a time,
  so the hint gives the equivalent cut.
- An exact check needs the epoch in every progress row, which changes the columns of `SUBSCRIBE`.

Nothing here was timed.
