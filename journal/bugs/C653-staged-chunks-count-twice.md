# C653: a large transaction is charged over four times its size

**Found by** a test of overload. A `COPY` of 191 MiB got 53200 with 856 MiB free. Its chunks took 440 MiB.

**Cause.** A chunk is slightly larger than a log entry, so it has two fragments. The buffer that joined them doubled for the second, and the chunk kept that buffer.

**Fix.** The decoder collects the fragments, and joins them in one buffer of their size.

**Test.** `a_staged_transaction_counts_as_three_times_its_rows` in `crates/tidemark/tests/resource_limits/large_cuts.rs`.

**Cost.** None.
