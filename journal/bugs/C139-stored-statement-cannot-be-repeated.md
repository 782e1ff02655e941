# C139: the unchanged statement of a stored view fails

**Found by** the reviewer of the fixes of W86 to W88 (`stored_statement_cannot_be_repeated.py`). It was a regression.

**How it showed.** After an upgrade, `CREATE OR REPLACE` or `IF NOT EXISTS` with the text of a working view gave 42703 or 42803.

**Cause.** The statement was bound by the new rules before it was compared with the stored one, as in C101.

**Fix.** If it is refused and has the text of the existing view, it is bound by the earlier rules. That result counts only if it keeps the
view.

**Cost.** The same statement fails where the view does not exist yet.

**Test.** `only_the_unchanged_statement_of_a_stored_view_has_legacy_keys` (statements).
