# C605: one `COPY` into a table with indexes kills all replicas

**Found by** a test of overload. 57 MB went into a table with 12 indexes on a text column, and all three workers passed their cap 4 s after the acknowledgment.

**Cause.** Admission charged 64 bytes per change for all index items. Complete indexes were freed only after 1.5 s above the last threshold.

**Fix.** Admission adds 32 bytes and the key for each index, with the size of the keys sampled from 16 rows of each chunk. If that is too low, a slice that ends above
the last threshold frees the indexes of its table at once: [large cuts](../decisions/large-cuts.md).
A view drops its indexes before a large batch whose items may not fit, and a skip builds its indexes only while memory is free. Neither of those two has a test.

**Test.** `the_indexes_of_a_table_count_for_its_writes` in `crates/tidemark/tests/resource_limits/large_cuts.rs`.

**Cost.** Writes to tables with indexes get 53200 earlier, and each submission reads the list of its table's indexes.
