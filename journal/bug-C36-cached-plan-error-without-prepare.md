# C36: simple queries get "cached plan must not change result type"

**Open. Found by** the tester of clients.

**How it shows.** An autocommit write with `RETURNING *` that overlaps an `ADD COLUMN` gets 0A000. So does a `SUBSCRIBE` in a transaction
whose snapshot precedes it.

**Cause,** by reading. `recompile_statement` compares with the first plan, although the client has not seen its columns.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `unprepared_statement_gets_cached_plan_error.py`.
