# W74: a resume gets another value of `current_schema()`

**Open. Found by** a tester of the fixes of C82 and K31.

**How it shows.** A running subscription passes a `CREATE SCHEMA` in its search path. Its next resume uses the new value, and retracts rows that it never sent.

**Cause,** by reading. `check_meaning` ignores `searched_schemas`, so the position passes the timestamp of the schema.

**Tried.** Nothing yet.

**Test.** An expected failure in `tests/known_issues`: `resume_changes_current_schema.py`.
