# C121: a conflict in psycopg's executemany leaves the connection unusable

**Found by** the third tester of the clients (`executemany_conflict_breaks_connection.py`).

**How it showed.** In autocommit mode, beside another writer of the row, the call raised "cannot exit pipeline mode while busy" without a
SQLSTATE, and later statements failed.

**Cause.** The pipeline committed at its `Sync`, and psycopg 3.3 cannot handle an error in response to that message. In PostgreSQL only a
deferred constraint or a serializable transaction causes one.

**Fix.** A write that is followed by `Sync` commits its implicit transaction before its response, as a single write and DDL already did.

**Second fix.** Any other pipeline commits at its `Sync`. If that fails and the last message of the unsent output is a `CommandComplete`, the error replaces it.
Beside a writer of the row, 19 of 20 psycopg pipelines that ended with a query got 40001, and none lost its connection.

**Cost.** None.

**Still open** (`tests/known_issues/conflict_is_reported_at_sync.py`). A client that waits for its last result before it sends `Sync` has received every completion.
Until then the server cannot know that the pipeline has ended, so only the response to `Sync` can carry the error. With a deferred constraint,
PostgreSQL 15 leaves psycopg's connection unusable in the same way.

**Tests.** `the_last_write_of_a_pipeline_reports_the_conflict_of_its_commit` and `the_last_query_of_a_pipeline_reports_the_conflict_of_its_commit` (protocol).
