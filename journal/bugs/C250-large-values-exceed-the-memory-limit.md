# C250: large values and answers exceed the memory limit

**Found by** a tester of the [memory pool](../decisions/memory-pool.md), and by a random mix of work.

**How it shows.** All nodes have a limit of 256 MiB.

- 20 concurrent queries of `length(repeat(p, 200000))` build a value of 38 MB for each row. They take ingest workers to 2.4 to 2.7 times the limit, and all succeed.
- Concurrent joins and sorts of a table of about 100 MB took a frontend to 332 MiB.

**Cause,** by reading. A scan asks the pool by the size of its result, and its evaluator keeps the intermediate values while it is suspended. The transport
allocates a whole frame when its header arrives, and each connection can carry the whole result of a partition.

**Rejected.** A check of the pool where a value's size is checked. The same functions compute views, where an error becomes a row of the result, so
replicas would differ.

**Fix.** A shortage unwinds the computation, as the end of a quota does (`repr/src/memory/guard.rs`). The scan, stream, dataflow step or statement that catches it fails
as a whole with 53200, so it never becomes a row. The guard measures what its thread has allocated, so it covers code that declares nothing: it checks at the end of each quota, and before
the allocations that come in one piece. Concurrent computations add up their claims.

- An arena keeps values above 256 KiB outside its chunks. Each doubled the next chunk, which counted as used and survived a reset.
- A peek asks for at most the frontend's share for statements, because a larger answer was allocated and then refused.
- A node receives large frames that do not fit one at a time, and in the first second only up to 2 steps above its limit. The wait ends after 2 s, so that a paused peer blocks no other connection.

**Tried.** 29 expressions as scans and as constants, 6 views and 15 other statements, on nodes of 128 MiB. After the generic checks, `to_char` still reached 635 MiB with a template of 20 MB,
and `lpad` and `encode` passed the cap by 1 to 3 MiB. Those and `format` have checks of their own.
Under the overload test, a frontend of 256 MiB reached 305 MiB. By reading, a folded constant was copied once more without a check, which it now has.

**Rejected.** Waiting for memory. The computation keeps its earlier values meanwhile, so two of them can wait for each other.

**Wrong guess.** That every check could unwind. The key of a `jsonb` value is also built while an index changes, so that code suspends the guard.

**Cost.** A function needs room for a copy of its arguments above 1 MiB, also if it makes none. Concurrent large values get 53200 instead of taking turns. A view whose
expression does not fit the worker of its input stops until it does.

**Tests.** `resource_limits/large_values.rs`, the unit tests of the guard, and `tests/overload/pressure_load.py`.
