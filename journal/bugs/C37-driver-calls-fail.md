# C37: some ordinary calls of psycopg, asyncpg and Sequelize fail

**Partly open. Found by** the tester of clients.

**How it shows.** Closing an unexecuted named cursor gives 42P01. A nested asyncpg transaction with an isolation level raises `KeyError`.
`SET TIME ZONE INTERVAL` gives 42601, and Sequelize sends it on each connection.

**Cause.** `pg_cursors` and that form of `SET` are missing, and asyncpg does not know `strict serializable`.

**Fix.** `pg_cursors` lists the session's named portals, and `TimeZone` takes an interval. Sequelize 6 then connects, creates a table, and reads and writes it.

**Open.** asyncpg looks the result of `SHOW transaction_isolation` up among the four standard levels. `serializable` is the name of a stale mode here, so a
client that restores what it was shown would lose strictness, and a weaker name would be false. It works if the outer transaction names its level too.

**Cost.** None.

**Tests.** `pg_cursors_lists_the_open_cursors_of_the_session`, `a_time_zone_may_be_an_interval`. The open part is an expected failure in
`tests/known_issues`: `driver_forms_fail.py`.
