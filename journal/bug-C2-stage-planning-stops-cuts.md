# C2: planning the stages of a view stops all writes

**Found by** the testers of guards, views and SQL.

## How it showed

- With 40 unsplittable views of 4,900 conditions, each new leader planned all of them before its first cut, and lost its term.
- A `WITH` query with a constant of 3 MB and 100 readers gave a cut of 303 MB. The proposal failed, and each term repeated it.
- A window key of 300 parts over 100 inputs took 60 million nodes and ended the coordinators.

## Cause

`build_command` ran the optimizer and the stage planner under the leader's lock, with no bound on time or size.

## Fix

- The planner charges each copy to a budget of 500,000 nodes before it makes it, and leaves the view unsplit beyond that.
- A review only takes finished plans and requests missing ones (`coordinator/src/stage_planning.rs`). One blocking thread
  plans one view at a time, also across terms.
- A command is bounded: at most 16 MiB of waiting stages, and no further DDL once it has 16 MiB. Before, 17 concurrent
  transactions of 16 MiB could also exceed an entry.

A new view needs a layout in the cut that creates it. Starting every view with one partition would make a view that needs
`PARTITIONS` hydrate on one worker first. So the leader plans such a view before it submits the DDL, and waits for that for
at most 1 s. Only a view that takes longer starts with one partition and is repartitioned.

The first version delayed the generation for `SET (RETAIN HISTORY ...)` on a split view by one cut, so a time right after
that statement gave 72000 in one of five runs of `an_archived_time_is_readable_while_a_split_generation_remains`. That
statement is now planned beforehand too. If its stages are late, its cut adds a generation with one partition, and no other
generation replaces that while it hydrates.

## Cost

A repartitioning starts one cut later. A view whose stages exceed the limits runs as one partition; the leader logs that.
The optimizer itself cannot be interrupted, so a slow view delays the planning of other views, but no cut.

## Tests

- `coordinator/src/tests/command_limits.rs`
- `sql`: `a_view_is_not_split_if_that_copies_too_much`
