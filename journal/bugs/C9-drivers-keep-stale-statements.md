# C9: drivers do not prepare a statement again after `ADD COLUMN`

**Found by** the tester of clients (`driver_statement_cache_after_ddl`).

**How it showed.** A `SELECT *` that asyncpg or JDBC had cached failed with 0A000 until its connection closed.

**Cause.** Both recognize PostgreSQL's error by its field `R`, the routine `RevalidateCachedQuery`, which the frontend never sent.

**Fix.** The errors `cached plan must not change ...` carry that field. It is derived when the response is written, because `SqlError` is
stored and no other error needs a routine. The fields for schema, table, column and constraint are still not sent.

**Cost.** None.

**Test.** `the_error_of_a_changed_result_type_names_the_routine_that_drivers_expect` in `crates/tidemark/tests/protocol.rs`.
