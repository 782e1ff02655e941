# C16: lookups of lagging views deadlock, or use the plan of a rolled-back catalog

**Found by** the independent tester of views (`stacked_lagging_view_lookup_deadlock.py`), and one who followed leads
(`lookup_plan_of_uncommitted_catalog.py`).

**How it showed.** 128 keys of a lagging view over another waited until the timeout. After `BEGIN; DROP INDEX; SELECT ...; ROLLBACK` and
any DDL, keyed reads of that view waited in every session.

**Cause.** A key held one of 64 permits while its input's keys waited for others. The plan cache went by the catalog's version, which a
transaction's own catalog shares with the next committed one.

**Fix.** There is one set of permits for each number of views that a view depends on. An input depends on fewer, so waits form no cycle.
A cached plan keeps the items and indexes that it was made for, and is used only if the catalog has those very items. Adding only the
index identifiers to the key was my first idea; a rolled-back `ADD COLUMN` would still have shared a plan.

My first test passed on the old build, because the frontend's cache answered each key without waiting.

**Cost.** Up to 64 evaluations for each such number instead of 64 in all.

**Tests.** `many_keys_of_stacked_lagging_views_are_recomputed` and `a_rolled_back_drop_of_an_index_leaves_no_plan_behind` (view_consistency).
