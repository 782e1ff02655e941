# W641: a repeated definition keeps a former column

**Found by** a test derived from public bug reports of similar systems, on real processes.

**How it showed.** A repeated `CREATE OR REPLACE` was ignored although a name now meant another column, whose values were equal so far.

**Cause.** It compared plans with inlined inputs, and then kept the old meaning of the names. The stored plan of a plain view could also match by chance.

**Fix.** If the plans are equal and the names have another meaning, the new operation `SetViewEnvironment` stores that without a hydration. A plain view is
always compared with its text, bound now.

**Cost and limits.** That operation gives open writers of the view 40001 once.

**Tests.** `a_view_reads_the_columns_that_its_last_statement_named` in `crates/tidemark/tests/live_changes/definitions.rs`, which fails on the binary of
86331099. The reproduction and its control pass on the fixed build.
