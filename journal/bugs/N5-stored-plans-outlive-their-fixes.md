# N5: stored views keep plans that are known to be wrong or to leak

**Found by** reading the changelog: some 15 rows told users to create views again.

**Fix.** When the results version changes, the leader binds every materialized view again and replaces the stages of its generations in place, before it
handles any request. A restore does the same. `bind_repeated_definition`, `matches_search_path`, `repair_definition` and the flag for the old `WITH` rule are gone.

**What reusing the path of format 1 would have broken,** found by comparing it with `CREATE`:

- It omitted the barrier above another owner's view if the owner could read the tables at that moment, and it did not gate subqueries.
- Any added column changed the plan, so tables are restricted to their stored arities. I also expected `to_jsonb(t)` to reveal such columns, but `ADD COLUMN` refuses that case.
- Stored stages would have kept the old plan. Discarding them would run a large view as one partition at first.
- All plans were in one command, which a large catalog takes above the limit of a Raft entry. They now come in steps of 4 MiB, and only the last records the version.

**Kept.** The parser's old rule for `ROW(...)` keys, without which views that work today would fail. A `regnamespace` literal is resolved again, so a view that
names a dropped schema that way gives 0A000.

**Tests.** `replanning` in `disk_format` and in `statements`.
