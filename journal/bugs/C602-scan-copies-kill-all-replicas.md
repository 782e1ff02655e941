# C602: a few ordered or old reads kill every replica of a table

**Found by** a test of the engine. Eight `ORDER BY id DESC LIMIT 10` took a worker from 185 MiB past 640 MiB in 0.5 s, and the peeks were resent to the other replicas.

**Cause.** An ordered scan copied every selected row if its index was incomplete or a batch had to be undone. An old scan copied the changed rows. The permit of a scan counted only its result.

**Fix.** An ordered scan keeps the first 1 MiB of the rows that it has not returned, and makes a further pass for more (`store/src/sort_window.rs`). A scan counts its copies
exactly. They are part of the permit of a peek, and paged peeks and the snapshots of streams ask the pool for them.

**Test.** `crates/tidemark/tests/resource_limits/scan_copies.rs`, and the test of ordered scans in `crates/store/tests/large_reads.rs`.

**Cost.** A long ordered scan without an index makes several passes: the window grows 16-fold each time, up to 1/32 of the limit. Concurrent reads that undo a bulk update can get 53200.
