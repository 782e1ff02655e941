# W1120: with `real_time_recency`, a parameter keeps the type from before an upstream widening

**Found by** a test of sources on real processes. 86331099 has it too.

**How it showed.** The upstream changed a `real` column to `double precision`, and inserted 0.7. A later `Parse`, `Bind` and `Execute` of `... WHERE value = $1` with the text `0.7` saw the row, but did not match it.

**Cause.** `Parse` inferred the type before the wait for the upstream, and a parameter keeps its first type.

**Fix.** With `real_time_recency` and no snapshot, a statement that reads a source and has an inferred parameter type waits for its sources when it is prepared, and is bound again. The look-ahead guesses no such plan.

**Cost.** An unnamed statement of that kind waits for the upstream twice.

**Test.** `literals_and_parameters_have_the_types_of_an_earlier_widening` in `crates/tidemark/tests/sources/read_waits.rs`. It fails on a06c800f, at the case of C1121. The original script passes with the fix.
