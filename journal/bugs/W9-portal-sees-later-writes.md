# W9: a cursor that `Bind` opens returns later writes

**Found by** the tester of the clients (`portal_sees_later_writes.py`).

**Symptom.** With asyncpg's cursors, a job that opened a cursor, deleted the rows and then fetched them received none.

**Cause.** The query of a portal ran at its first `Execute`, with the write buffer and the catalog of that time.

**Fix.** A query that is bound and not executed runs before any other statement of the session that is not a plain query or the end of the
transaction, and at a `Sync` inside a block. The portal keeps its rows, or its error for its first `Execute`. `FETCH` and `MOVE` now work
on such a portal.

**Rejected.** Running each query at `Bind` would serialize the queries of every pipeline, which now run concurrently.

**Not covered.** A portal for `EXECUTE`, or for a query that calls `set_config` or signals a session, still started at its `Execute`; see [W651](W651-portal-and-outcome-check.md).

**Cost.** A portal that is bound and never executed runs its query, and holds its rows like a declared cursor.

**Test.** `a_portal_returns_the_rows_at_its_bind` in `protocol`.
