# C622: a column alias blocks an added column

**Found by** a test derived from public bug reports of similar systems, on real processes.

**How it showed.** A view with `FROM trips t (id, km)` made `ADD COLUMN km` give 42702, which stalled a source.

**Cause.** An added column was hidden only from unqualified names.

**Fix.** It loses its name in that scope if an older column has it. `SHOW CREATE` gives it another alias.

**Cost and limits.** None.

**Tests.** `neither_an_added_nor_a_dropped_column_takes_the_name_of_another_one` in `crates/tidemark/tests/live_changes/definitions.rs`, which fails on the
binary of 86331099. The reproduction and its control pass on the fixed build.
