# W6: the upgrade from format 1 changes the rows of right views

**Open. Found by** the independent tester of operators' procedures.

**How it shows.** After the upgrade or a restore, views lose a column that was added to their table, join on other columns, or read a table
of the same name in another schema. `current_schema()` in them can change too.

**Cause,** by reading. `recover_environment` keeps the arity of the last `Get` of each table, which can be that of an older, inlined plain
view. It also assumes that a table which appears with its schema does not appear without it.

**Tried.** No code yet. It was overlooked when the bugs were divided by their shared causes, and noticed only in a comparison of the list
with the journal. The greatest arity should be right, because the view's own reference was bound last. For the names, bind each candidate and
keep the one whose plan reads the same collections in the same order.

**Test.** An expected failure in `tests/known_issues`: `upgrade_rebinds_views_wrongly.py`.
