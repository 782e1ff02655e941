# C613: a dead ingest worker is not replaced, although an empty spare has room

**Found by** a test of overload. The replacement waited for 351 MB of memory, for 2 MB of rows.

**Cause.** The estimate of a log replica included its whole uncompressed history.

**Fix.** The estimate has only the rows. The loader spills the history that does not fit, since [D618](D618-checkpoint-decompresses-all-history.md).

**Test.** `the_history_of_a_log_does_not_keep_it_from_a_worker_with_memory_for_its_rows` in `crates/coordinator/src/tests/reconciler.rs`.

**Cost.** None.
