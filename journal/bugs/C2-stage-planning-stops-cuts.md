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
statement is now planned beforehand too. No other generation replaces the new one while it hydrates.

## A regression of the fix

A tester of the fix found it. If the stages for `SET (RETAIN HISTORY ...)` were late, its cut added a generation with one
partition. A view that fits its memory limit only with its partitions then failed with 53200 at each rebuild, got no archive,
and ignored `SET (PARTITIONS ...)` for good. It took a slow view in the planner, or only a concurrent `SET (PARTITIONS ...)`,
after which the planned stages belonged to another definition.

Late stages are now derived from those of the newest generation: its output becomes an exchange, and a stage with one
partition reads it (`PhysicalPlan::gather_output`). That needs no optimizer, and keeps the partitions and the cut. Two other
ways were rejected without a trial. Adding the generation later loses the history in between. Deferring the DDL makes it fail
whenever another view is slow to plan.

The generation can still be too small, if its own `PARTITIONS` is. The leader does not learn of 53200, so 68b66ca let a higher count
replace it once it had been pending for 60 s. That could lose the history since the DDL of a view that was only slow, which trades an
outage for a loss, so it was removed. The count now waits, and `RESET (RETAIN HISTORY)` is the explicit way out.

Still open: `CREATE MATERIALIZED VIEW ... WITH (PARTITIONS = n)` behind a slow view starts with one partition. If that exceeds
the memory limit, reads fail with 53200 until the planner is free and the split generation has taken over.

## Cost

A repartitioning starts one cut later. A view whose stages exceed the limits runs as one partition; the leader logs that.
The optimizer itself cannot be interrupted, so a slow view delays the planning of other views, but no cut.

## Tests

- `coordinator/src/tests/command_limits.rs`
- `sql`: `a_view_is_not_split_if_that_copies_too_much`
- `coordinator/src/tests/generations.rs`: `retained_history_keeps_the_partitions_of_a_view_without_the_planner` and
  `more_partitions_replace_the_generation_of_an_archive_only_after_a_reset`

## Small views no longer wait for large ones

The views of a transaction are now planned smallest first, and definitions of up to 32 KiB have a planner thread of their own. What remains open is a large definition, which
can itself take longer than DDL may wait. Closing that needs a view without a layout, or stages that the frontend plans. The script now checks that case, and
`a_small_view_is_planned_before_and_beside_a_large_one` the order. A test on real processes failed at a load average of 200, so a starved
coordinator can miss the second for a small view too.

## Large definitions

Neither of those two ways was needed. The limit of 1 s came from the deadline of the DDL, so the client now polls `PlanStages` before it chooses one. Nothing is prepared or
locked meanwhile. The leader keeps the view in progress across polls, and renews the finished ones. The wait ends after 20 s or 8 MiB of stages, which the manual states
as a limit: without one, two transactions could displace each other's results forever. The test is `a_large_and_a_small_view_start_with_their_partitions_behind_views_that_take_long_to_plan`.

On a debug build at a load average of 160, a transaction of 8 views with 4,900 conditions each started with its partitions, and did not before. One of 21 such views still did not.

The script was deleted with that change, although the bug still showed. A review restored it, with 31 views.
