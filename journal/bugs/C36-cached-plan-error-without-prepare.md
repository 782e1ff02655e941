# C36: simple queries get "cached plan must not change result type"

**Found by** the tester of clients.

**Symptom.** An autocommit write with `RETURNING *` that overlapped an `ADD COLUMN` got 0A000. So did a `SUBSCRIBE` in a transaction
whose snapshot preceded it, and a query that waited for its timestamp.

**Cause.** `recompile_statement` compared with the first plan, although the client had not seen its columns.

**Fix.** A statement may run with other columns if it is a `DECLARE` or a `COPY TO`, or if its `RowDescription` is still the last unsent message. That message is then
replaced. This covers simple queries, and unnamed statements whose portal is described with their execution. A named statement keeps PostgreSQL's error.

**A trap.** The check for revoked privileges skipped a statement that did not compile, because it would fail anyway. It now accepts changed columns too.

**Rejected.** Writing the description after the execution would omit it before an error, unlike PostgreSQL.

**Limit.** The error remains if a table is dropped and created with another type for a compared column while an unprepared statement on it is running.

**Cost.** A write with `RETURNING` encodes its description twice.

**Tests.** The module `result_columns` in `view_consistency`.
