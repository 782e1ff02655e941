# K10: listed differences from PostgreSQL give other results without an error

**Open. Found by** the comparison with PostgreSQL.

**How it shows.** For example, `DISTINCT` of `1.50` and `1.5` returns one fixed spelling, where PostgreSQL returns the first that it reads.
docs/sql.md and docs/functions.md list them.

**Cause,** by reading. Collections have no row order, and a view must give the same answer whichever order its changes had.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `equal_values_ignore_row_order.py`.
