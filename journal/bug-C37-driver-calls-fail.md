# C37: some ordinary calls of psycopg, asyncpg and Sequelize fail

**Open. Found by** the tester of clients.

**How it shows.** Closing an unexecuted named cursor gives 42P01. A nested asyncpg transaction with an isolation level raises `KeyError`.
`SET TIME ZONE INTERVAL` gives 42601, and Sequelize sends it on each connection.

**Cause,** by reading. `pg_cursors` and that form of `SET` are missing, and asyncpg does not know `strict serializable`.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `driver_forms_fail.py`.
