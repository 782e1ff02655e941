# W93: stored views with COLLATE sort keys or ROW group keys fail or change their rows

**Found by** the reviewer of the fixes of W86 and W88 (`upgrade_breaks_plain_views.py`). It was a regression of those fixes.

**How it showed.** After an upgrade or a restore, reads of six forms of plain view gave 42P10, 42803 or 42703. `SELECT id::text AS id ...
ORDER BY id COLLATE "C" LIMIT 1` returned another row, because it sorted by the integer.

**Cause.** A plain view is bound from its text. Each fix had its own exception for stored views, and both were incomplete.

**Fix.** A stored query that is invalid is parsed again with both earlier rules. As in PostgreSQL, a collated sort column that is no string
gives 42804, so the last form is invalid too. A query that PostgreSQL accepts gets PostgreSQL's meaning.

**Cost.** Such a view is bound twice.

**Test.** The module `stored_views` (statements).
