# C250: large values and answers exceed the memory limit

**Found by** a tester of the [memory pool](../decisions/memory-pool.md), and by a random mix of work. It is open.

**How it shows.** All nodes have a limit of 256 MiB.

- 20 concurrent queries of `length(repeat(p, 200000))` build a value of 38 MB for each row. They take ingest workers to 2.4 to 2.7 times the limit, and all succeed.
- Concurrent joins and sorts of a table of about 100 MB took a frontend to 332 MiB.

**Cause,** by reading. A scan asks the pool by the size of its result, and its evaluator keeps the intermediate values while it is suspended. The transport
allocates a whole frame when its header arrives, and each connection can carry the whole result of a partition.

**Rejected.** A check of the pool where a value's size is checked. The same functions compute views, where an error becomes a row of the result, so
replicas would differ.

**Possible fix.** Let such a value wait for memory or unwind its computation, as the end of a quota of work does. Send all large answers in pages.

**Expected failure.** `tests/known_issues/large_values_exceed_memory_limit.py`. One query with four values of 60 MB takes an ingest worker with a limit of 128 MiB past its cap.
