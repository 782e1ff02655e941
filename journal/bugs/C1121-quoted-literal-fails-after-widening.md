# C1121: with `real_time_recency`, a quoted literal fails after an upstream widening

**Found by** a test of sources on real processes. 86331099 has it too.

**How it showed.** Right after an upstream column became `bigint`, `id = '7'` gave 0A000, and `id = '5000000000'` gave 22003.

**Cause.** The statement is bound before the wait for the upstream. The first literal had become the `integer` parameter of a template. For the second, the fix of C828 waited only after 42703.

**Fix.** Such a statement does not use a template with an inferred type. The wait of C828 also follows 42883, 42804 and class 22, and covers the sources below each view that the text may name.

**Cost.** With `real_time_recency`, a query of a source is planned for each distinct quoted literal. A statement with one of those errors fails only after the wait.

**Test.** `literals_and_parameters_have_the_types_of_an_earlier_widening` in `crates/tidemark/tests/sources/read_waits.rs`. It fails on a06c800f.
