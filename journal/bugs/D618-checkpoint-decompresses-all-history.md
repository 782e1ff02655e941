# D618: a checkpoint decompresses all history, and a restart must hold all of it

**Found by** a test of overload, with 2 MB of rows, steady updates and one subscriber. Each worker was killed at its second checkpoint. Without a cap, the log never loaded again.

**Cause.** The budget added the uncompressed size of the changelog to the free memory, although the pool counts the compressed size. So history grew to 2 GiB under any limit.
The writer of a checkpoint decompressed all of it at once, and so did the validation of an old transaction's filter. The loader kept all of it before anything was spilled.

**Fix.** The budget adds only the resident size. Checkpoints and validations read one block at a time, through `ChangeReader`. The loader writes a table's changes to history
files once the worker is within 4 steps of its limit, and skips those that no hold needs or a file has.

**Test.** `a_checkpoint_whose_history_exceeds_the_limit_loads_with_all_of_it` in `crates/tidemark/tests/resource_limits/recovery_memory.rs`,
`compressed_changes_do_not_raise_the_budget_above_the_limit` in `host/budget.rs`, and the test of compressed history in `crates/store/tests/large_reads.rs`.

**Cost.** Where the memory limit and not `--history-budget-bytes` bounds the history, compression no longer lets a worker keep more of it in memory. It is spilled earlier.
