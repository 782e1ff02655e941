# K6: a definition that one build cannot load is lost for all builds

**Found by** the developers of format 2. The testers of leads reproduced it by renaming a function in a backup.

## How it showed

A build that lacked a function replaced its call with an error and stored that in the next snapshot or backup. The
materialized view then also failed on the build that had the function.

## Cause

Workers maintain a materialized view from its stored plan, and nothing derived that plan again. Plain views, defaults and
checks are bound from their text by each statement.

## Fix

The text and the environment of a view are never lost. `list_upgrade_operations`, which runs before a leader's first cut
and in a restore, now also binds each materialized view whose plan has a load error. If this build cannot bind it either,
it stays as it is. Stages with a load error are removed when they are decoded, and planned again.

Keeping the original bytes inside the replacement was rejected: a restore must translate the identifiers in them, and it
would not repair what 0efc66b has already overwritten.

## Cost

Each new leader looks through the plans of the materialized views once, on a blocking thread. No change of format.

## Views with `current_schema()`

Only earlier releases accept them, and they stored no search path. Such a view is now bound with every candidate path. It is repaired if all
paths that reproduce the surviving constants give one plan.

Otherwise no repair is possible. `upper(name || current_schema())` under the paths `a` and `b` leaves the same text, environment and plan once the call
of `upper` is replaced, and the two views had different rows. The view keeps its error, which is never a wrong answer.

A dataflow never changes, so a compute worker that already runs the failed plan keeps it until it restarts, as it does for the new build anyway.

## Tests

`sql`: `a_plan_returns_with_the_function_or_operator_that_was_missing`, `a_lost_call_returns_only_if_the_remaining_plan_determines_the_search_path`

**Expected failure.** `a_lost_call_returns_only_if_the_remaining_plan_determines_the_search_path` asserts that the view stays failed in its two undetermined cases. A script cannot show it, because it needs a build that lacks a function.
