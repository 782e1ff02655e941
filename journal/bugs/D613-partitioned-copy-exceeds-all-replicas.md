# D613: a `COPY` into a partitioned table is acknowledged although it does not fit

**Found by** a test of membership. One `COPY` of 8 million short rows into 32 partitions was acknowledged. All three workers then passed their cap, again at each replay.

**Cause.** Each log admitted its own part, and an admitted cost decayed with a half-life of 150 ms. A prepare allocates nothing until the last part is prepared, so the same free
bytes admitted one part after another. The cut was then applied without a check of the memory.

**Fix.** A write is charged until its leader has applied or aborted it, and only then decays, for the followers. A new leader charges the records that it inherits.
Each worker also withholds from its grants what its running large writes have yet to insert. A cut that does not fit anyway follows [large cuts](../decisions/large-cuts.md).

**Test.** `writes_that_wait_for_a_cut_keep_their_part_of_the_free_memory` in `memory_grants/ledger.rs`, and `the_parts_of_a_commit_in_many_logs_share_the_free_memory` in
`crates/tidemark/tests/resource_limits/large_cuts.rs`. The second also passed on 86331099, where its smaller commit stayed below the cap.

**Cost.** Such a `COPY` now gets 53200, as it does without partitions. Each admitted write takes the lock of the grants once more.

**Elsewhere.** The rows that a source adds to a table without a key counted as deletions, and so could fill the reserve for those. They now count as inserts.
