# C250: large values and answers exceed the memory limit

**Found by** a tester of the [memory pool](../decisions/memory-pool.md), and by a random mix of work.

**How it shows.** All nodes have a limit of 256 MiB.

- 20 concurrent queries of `length(repeat(p, 200000))` build a value of 38 MB for each row. They take ingest workers to 2.4 to 2.7 times the limit, and all succeed.
- Concurrent joins and sorts of a table of about 100 MB took a frontend to 332 MiB.

**Cause,** by reading. A scan asks the pool by the size of its result, and its evaluator keeps the intermediate values while it is suspended. The transport
allocates a whole frame when its header arrives, and each connection can carry the whole result of a partition.

**Rejected.** A check of the pool where a value's size is checked. The same functions compute views, where an error becomes a row of the result, so
replicas would differ.

**Fix.**

- A function claims twice the size of a value above 256 KiB before it builds it. Claims wait in order, without a slot of the CPU pool. A statement whose lone claim does not
  fit unwinds with 53200, and a view continues alone.
- An evaluator frees such values after each row. Before, each suspended scan kept those of its last row.
- Frames above 1 MiB on the connections of peeks share an eighth of the limit, and no peek may return more than all statements may hold.
- The answers of several partitions were concatenated into a doubling buffer before they were charged. They are now charged first, and copied once.

Sending all large answers in pages was rejected: pages exist only for peeks without a reduction, and each costs a round trip.

**Result,** one run in the dev profile on a busy machine. With 20 concurrent values of 30 MB, the ingest worker peaked at 158 MiB and the frontend at 178, and all queries
succeeded. The changes were not measured apart.

**Tests.** `large_values_are_built_in_turn_and_refused_if_one_row_does_not_fit` and `large_answers_do_not_arrive_faster_than_a_frontend_drops_them`.
