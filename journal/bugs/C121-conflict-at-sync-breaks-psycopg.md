# C121: a conflict in psycopg's executemany leaves the connection unusable

**Found by** the third tester of the clients (`executemany_conflict_breaks_connection.py`).

**How it showed.** In autocommit mode, beside another writer of the row, the call raised "cannot exit pipeline mode while busy" without a
SQLSTATE, and later statements failed.

**Cause.** The pipeline committed at its `Sync`, and psycopg 3.3 cannot handle an error in response to that message. In PostgreSQL only a
deferred constraint or a serializable transaction causes one.

**Fix.** A write that is followed by `Sync` commits its implicit transaction before its response, as a single write and DDL already did.

**Cost.** A pipeline that ends with a query, or whose client waits for results before it sends `Sync`, still commits at the `Sync`. Until
then the server cannot know that the second kind has ended.

**Test.** `the_last_write_of_a_pipeline_reports_the_conflict_of_its_commit` (protocol).
