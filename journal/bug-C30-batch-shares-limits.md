# C30: the queries of a string or a pipeline share one timeout and memory limit

**Open. Found by** the tester of clients.

**How it shows.** `SELECT 1` and 30 queries that each take a fifth of `statement_timeout`: the first fails with 57014. Results that fit one
at a time give 53200.

**Cause,** by reading. `run_reads` runs up to 64 queries at once under one deadline, and sends nothing until all have ended.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `batch_shares_statement_timeout.py`.
