# C642: after a bulk deletion, writes to other retained tables get 53100

**Found by** a test for regressions. It deleted 360 MB of a retained table with a history budget of 32 MiB.

**Cause.** A backlog of unspilled changes above its limit counted as a full disk. One large timestamp exceeds that limit until it is written, however much space there is.

**Fix.** On an ingest worker, a full backlog refuses writes only after a spill has failed, or after 30 s. The admission of writes bounds the memory meanwhile.

**Test.** `the_history_of_a_bulk_deletion_refuses_no_write_to_a_retained_table` in `crates/tidemark/tests/resource_limits/large_cuts.rs`.

**Cost.** With a disk that hangs, history can grow for 30 s longer, up to the threshold of writes.
