# C900: a small change feed fills the disks of all replicas of its log, again at each replay

**Found by** a test of the fix of [D774](D774-repeated-updates-keep-every-version.md) on small disks. A `COPY ... WITH (CHANGES)` of 106 kB updated each of 800 retained rows of 100 kB 16 times.
It committed, and all three replicas wrote until their disks of 1,200 MiB were full, closed, and replayed the same cut.

**Cause.** A cut that lacks memory seals after each slice, and its spill got the old and the new row of every update. D774 had moved the intermediate versions from the memory to the disk.

**Options.** Sorting the changes by key does not help, because the updates of one row still span slices, and key updates do not commute. Deferring every new version costs a key for each
row of a large `COPY`, just when memory is short.

**Fix.** Once a spill exceeds twice the table, which no net change does, it keeps only the keys of new large rows, and writes their latest versions at the end (`intermediate_rows.rs`).
A cut then spills at most about four times its table. In the test, that is 410 MB instead of 1,360 MB.

**Cost.** Such a cut keeps a key for each rewritten row, at most a quarter of that row.

**What remains.** Rows of less than four times their key's entry (about 100 bytes) are not deferred. Their versions are at most some tens of times the size of the commit.
Admission does not estimate the disk space of a spill.

**Tests.** `repeated_updates_that_spill_write_a_few_times_their_net_change` in `crates/tidemark/tests/resource_limits/large_cuts.rs`, which fails without the fix, and the unit test of that file.
