# W760: a transaction gets each row of a partitioned table twice from a prefetch

**Found by** a test of the core, by reading `Call::match_peeks`. It needs no fault. a32ec70 does not have it.

**How it showed.** A session repeated a transaction that looked up one indexed key twice, once with `ORDER BY`, in a table of 32 partitions. Once the table had a serving copy,
both reads returned 40 rows instead of 20.

**Cause.** The two reads differ only in their byte limits, so the learned sequence had both, and its limit of 64 peeks cut the second. The first went to the copy as one
peek, and the rest of the second to the replicas. The copy's reply was stored for the first partition, and the replicas' replies then replaced the empty answers of the others.

**Fix.** A position that a copy's reply covers matches nothing else, and that reply is used only if none of its positions has an answer from another call. Removing the
repetition from the sequence would have left the case in which a serving link turns suspect between two equal lookups.

**Cost.** None.

**Test.** `a_repeated_lookup_returns_each_row_once`.
