# C101: the statement of a stored view with current_schema() cannot be repeated

**Found by** the tester of the SQL fixes, as a lead.

**How it showed.** After the upgrade, an unchanged `CREATE OR REPLACE MATERIALIZED VIEW` with `current_schema()` gave 0A000.

**Cause.** The refusal of new such views came before the search for an existing one.

**Fix.** Only a statement that would create a view is refused, so `IF NOT EXISTS` passes too. No path was stored, so the view counts as unchanged only if the
session's path fits its constants better than each candidate with another plan.

**Wrong guess.** I first accepted a tie. But `current_schemas(false)::text` is folded to one string, which all wrong paths fit equally well.

**Cost.** The statement binds its query once for each schema. If the constants are ambiguous, it still gives 0A000.

**Test.** `the_statement_of_a_stored_view_can_be_repeated_with_its_search_path` (statements).
