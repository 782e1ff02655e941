# C779: a `COPY` of narrow rows gets 53200 on a small frontend

**Found by** a test of drivers. 39 MB of integer keys failed on a frontend of 256 MiB, which has 16 write buffers. As many bytes in rows of 1 kB loaded.

**Cause.** A block of input was bounded by its bytes. It had 2 million rows, and the checks of an insertion keep several structures for each row of a block.

**Fix.** A block is processed in parts of at most one row per 128 bytes of `--write-buffer-bytes`, and each part is spilled before the next.

**Test.** `a_copy_of_narrow_rows_needs_only_a_few_write_buffers_of_its_frontend` in `crates/tidemark/tests/resource_limits/large_cuts.rs`.

**Cost.** A plain `COPY` of more than 131,072 rows is now staged even if it has less than 16 MiB.
