# C606: a returning worker is killed at every start by a commit that it missed

**Found by** a test of overload. A worker with a limit of 256 MiB was down during a `COPY` of 110 MB, and was then killed 10 times in 20 s.

**Cause.** The chunks fitted, and the cut that commits them was applied without a check. A replay also kept all chunks until the end of the cut.

**Fix.** A replay frees each chunk as it is applied, spills the history and checks the memory after each slice: [large cuts](../decisions/large-cuts.md). If the rows do not fit, the replica stops.
Its error names a limit, estimated from the size of its files and of the rows that it has seen.

**Test.** `a_large_commit_is_replayed_in_the_memory_of_its_rows_or_names_the_limit_that_it_needs` in `crates/tidemark/tests/resource_limits/recovery_memory.rs`.

**Cost.** See the decision.
