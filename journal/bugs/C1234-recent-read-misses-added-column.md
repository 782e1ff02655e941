# C1234: with `real_time_recency`, a statement that counts the columns of `*` fails after an upstream `ADD COLUMN`

**Found by** a test of the fix of C1121. It is a remainder of C828, and 86331099 has it too.

**How it shows.** Right after the upstream's `ADD COLUMN`, `SELECT * FROM t ORDER BY 2` gives 42P10. `INSERT INTO copies (id, weight) SELECT * FROM t` and `TABLE t UNION SELECT 1, 2` give 42601.

**Cause.** `OUTDATED_COLUMN_STATES` (frontend/src/session/sources.rs) lacks both states, so the error is returned without a wait for the upstream.

**Status.** Open, and no fix was tried. Adding the two states should suffice. `tests/known_issues/recent_read_misses_added_column.py` is the expected failure.
