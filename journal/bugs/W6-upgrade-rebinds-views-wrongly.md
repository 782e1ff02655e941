# W6: the upgrade from format 1 changes the rows of right views

**Found by** the independent tester of operators' procedures.

**How it shows.** After the upgrade or a restore, views lose a column that was added to their table, join on other columns, or read a table
of the same name in another schema. `current_schema()` in them can change too.

**Cause,** by reading. `recover_environment` kept the arity of the last `Get` of each table, which can be that of an older, inlined plain
view. It also assumes that a table which appears with its schema does not appear without it.

It was overlooked when the bugs were divided by their shared causes, and noticed only in a comparison of the list with the journal.

**Fix.** The greatest arity counts, because the view's own reference was bound last. Plain views are bound again by each reader, so they are
right at once. A materialized view that 0efc66b has upgraded keeps its wrong plan, and must be created again.

**Equal names.** If the text has every input of one name with its schema, and that name alone too, each candidate is bound. The one wins whose plan
is nearest to the stored one, by the number of reads of each relation and of occurrences of each constant. The order of reads, my first idea, depends on
how a build arranges operators, and does not separate two plain views of one table.

**`current_schema()`.** The upgrade took the first schema whose name was any constant of the plan. It now binds a materialized view with each existing
schema, each constant that the text lacks and each array of names as the search path, in a catalog that has those schemas, and keeps the nearest plan.
A plain view evaluates the call for each reader, as in PostgreSQL.

**What the stored data do not allow.** After `DROP SCHEMA`, a constant such as `md5(current_schema())` is the only trace of the name. The view then gets
its own schema.

**Cost.** One more binding for each candidate, only for such views.

**Tests.** `view_inputs::restored_views_of_format_1_keep_their_rows` in `disk_format`, on the tester's backup. In `statements`,
`an_upgrade_keeps_the_search_path_of_a_materialized_view` and two cases of `the_environment_is_recovered_from_the_stored_plan`.

## Refusing instead of guessing

Candidates that tie and give different plans now give 0A000, for search paths and for equal names. After `DROP SCHEMA`, no path explains `md5(current_schema())`,
so all tie. Additional constants count against a candidate only if it explains all stored ones; otherwise the empty path could win by folding to NULL.
Test: `a_view_fails_if_its_plan_does_not_determine_the_search_path`.
