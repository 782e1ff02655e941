# C18: a first statement fails after `CREATE OR REPLACE`, or after `SAVEPOINT` and a rebuild

**Found by** the testers of recorded histories (`replace_view_is_not_atomic`, `first_read_after_savepoint`), of clients and of views.

**How it showed.** Each replacement of a view failed the autocommit statements in flight with 42P01. `BEGIN; SAVEPOINT s; SELECT ...` got 72000
if the view was rebuilt while it waited.

**Cause.** A first statement ran again only after 72000, and an autocommit write only after 40001. "First" meant that the transaction had no
record of work, which `SAVEPOINT` creates.

**Fix.** A statement is the first if the transaction has no snapshot. A retry creates the savepoints again, which all precede it. After
42P01 it runs again if the catalog has changed since its snapshot, at a time that includes the change, and so binds the name again. An
autocommit write does the same when its commit is refused with 42P01. A relation that is really gone then fails in the binder.

These retries are limited to 60 s and not to four. A read waits while the new view hydrates, so a view that is replaced often can
be replaced again during each attempt.

**Cost.** An autocommit write to a table that is dropped and created again goes to the new table, as in PostgreSQL.

**Test.** `a_first_statement_uses_the_replacement_of_a_view_that_it_waited_for` in `crates/tidemark/tests/dropped_relations.rs`.
Its first version resumed the paused worker and failed in 18 of 60 runs on one core: the worker answered from the old view, which is right
at the statement's timestamp. It now kills the worker.

**A fault in the fix**, found by a tester of the fix. After `BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY`, a retried read and `RELEASE s`,
an `INSERT` gave 25006 although `transaction_read_only` was `off`. The retry created the record of work with the present access mode, and
that record never changes its mode. It now gets the mode of the first savepoint, as it does without a retry, and so also records the read
for validation. The test is `a_repeated_first_read_keeps_the_access_mode_of_its_savepoint`.
