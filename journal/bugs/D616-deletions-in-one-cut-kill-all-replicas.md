# D616: small deletions during a partition kill all replicas of the log

**Found by** a test of overload. While the workers were cut off from the coordinators for 8 s, 20 connections each deleted 14 MB. One cut then covered all of them.

**Cause.** An admitted write counted as applied after a few half-lives of 150 ms, whether or not a cut had applied it.

**Fix.** The charge lasts until the cut, as for [D613](D613-partitioned-copy-exceeds-all-replicas.md), also while a write waits in the sequencer. A deletion that has waited 1 s for the memory of its
history is admitted with that of its keys, and relies on [large cuts](../decisions/large-cuts.md).

**Test.** Those of D613 and [D615](D615-deleting-large-rows-kills-all-replicas.md). Two tests in `node_totals.rs` again require that a full worker accepts each deletion without a retry, and `write_memory.rs` again has the default history budget.

**Cost.** A large deletion that got 53200 now succeeds, and can end the snapshots of open transactions on its table.
