# C1170: the first snapshot of a source scans each of its empty tables

**Found by** a test of the fix of C854, whose regression it is.

**How it showed.** The first load of 300 small tables took 1.6 to 2.1 times as long as before.

**Cause.** The committer compared each snapshot with the stored rows, which takes a read timestamp and a scan per table.

**Fix.** It skips the tables without a first snapshot. In three alternating runs on an overloaded machine (dev profile), that load took 1.6, 1.4 and 1.6 s, against 1.8, 2.1 and 1.6 s on a06c800f.

**Cost.** None.

**Test.** `only_a_later_snapshot_scans_the_stored_rows` in `crates/tidemark/tests/sources/snapshots.rs`. It fails on a06c800f.
