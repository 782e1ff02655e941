# C601: moved indexes crash coordinators

**Found by** a test of the catalog, on real processes.

**How it showed.** Two racing statements of an ordinary role made two leaders panic in turn.

**Cause.** `CREATE INDEX` did not guard the schema of its table, so two indexes of one table could have one name in two schemas. `SET SCHEMA` then broke an
assertion, and the client sent the request to the next leader.

**Fix.** All DDL on a relation guards its qualified name. A move checks the new names against each other. The leader refuses DDL whose trial application panics.

**Cost and limits.** None.

**Tests.** Two tests in `crates/sql/tests/statements/guards.rs`, and `ddl_that_panics_is_refused_and_changes_nothing` in
`crates/coordinator/src/metadata_draft.rs`. They were not run on the code of 86331099. The reproduction and its control pass on the fixed build.
