# W6: the upgrade from format 1 changes the rows of right views

**Partly open. Found by** the independent tester of operators' procedures.

**How it shows.** After the upgrade or a restore, views lose a column that was added to their table, join on other columns, or read a table
of the same name in another schema. `current_schema()` in them can change too.

**Cause,** by reading. `recover_environment` kept the arity of the last `Get` of each table, which can be that of an older, inlined plain
view. It also assumes that a table which appears with its schema does not appear without it.

It was overlooked when the bugs were divided by their shared causes, and noticed only in a comparison of the list with the journal.

**Fix.** The greatest arity counts, because the view's own reference was bound last. Plain views are bound again by each reader, so they are
right at once. A materialized view that 0efc66b has upgraded keeps its wrong plan, and must be created again.

**Still open.** The equal names and `current_schema()`; no code yet. For the names, bind each candidate and keep the one whose plan reads the
same collections in the same order.

**Test.** `upgrade_rebinds_views_wrongly.py` in `tests/known_issues` asserts the rows of the eight views with an added column, and is an expected
failure for the two with equal names.
