# W639: a widened column changes literals

**Found by** a test derived from public bug reports of similar systems, on real processes.

**How it showed.** After `real` became `double precision`, `rate IN (0.1, 0.7)` lost its rows, and old and new values of `DEFAULT '0.1'` differed.

**Cause.** The stored text is bound again, so its literals took the new type.

**Fix.** The statement adds `::real` to them in views, checks and defaults, much as PostgreSQL prints and parses a check. A literal was a `real` if the cast
leaves the plan before the change equal (`binder/literal_casts.rs`). Comparing folded plans missed a literal in a branch of `UNION`, and so did optimized plans;
constants are now inlined first.

**Cost and limits.** A few bindings for each inexact literal. Operators follow the new type, as documented: `v = 'a'::char(3)` compares as `text` once `v` is
`text`. The upgrade cannot tell which literals 86331099 has changed.

**Tests.** `the_literals_of_a_widened_column_keep_their_values` in `crates/tidemark/tests/live_changes/definitions.rs`, which fails on the binary of 86331099.
The reproduction and its control pass on the fixed build.
