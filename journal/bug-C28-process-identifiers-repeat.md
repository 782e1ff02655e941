# C28: process identifiers repeat after 2,146 backups

**Open. Found by** the independent tester of answers.

**How it shows.** `pg_terminate_backend` can end a session of another frontend.

**Cause,** by reading. A frontend's range of process identifiers is its node identifier modulo 2,147, and each backup takes a node
identifier.

**Tried.** Nothing yet. The time went to bugs that lose data or answer wrongly in plain use.

**Test.** An expected failure in `tests/known_issues`: `process_id_range_repeats.py`.
