# W636: repeated DDL skips its steps

**Found by** a test of schema changes, on real processes.

**How it showed.** A string of DDL that ran again after a conflict set `NOT NULL` over a NULL, and created an empty table with `CREATE TABLE AS`.

**Cause.** The repetition bound the statements again and applied only their operations, because their first plans had no steps.

**Fix.** If a repeated plan has steps, the session runs all statements again in a new transaction, each with the settings that it had, and commits that like any
transaction with rows.

**Cost and limits.** The command tags are those of the first run.

**Tests.** `a_string_that_runs_again_runs_the_steps_that_it_has_gained` in `crates/tidemark/tests/live_changes/definitions.rs`, which fails on the binary of
86331099. The reproduction and its control pass on the fixed build.
