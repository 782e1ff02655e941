# D615: a `DELETE` of a table's largest rows kills all replicas of the log

**Found by** a test of overload, with 300,000 small rows and 3,000 of 100 kB. The `DELETE` got 40003, and the workers were killed 77 times in 56 s.

**Cause.** Admission assumed average rows: 6 MB instead of 600. A slice of a cut had 8,192 changes of any size, and no check followed it.

**Fix.** Slices end at 1 MiB of old and new rows, and spill when memory is short: [large cuts](../decisions/large-cuts.md). That also covers an upsert that replaces large rows by small ones,
and a partial upsert. The estimate still assumes average rows, because the survival of a replica no longer depends on it.
The validation of read keys compared two whole copies of their rows, and now compares two scans chunk by chunk.

**Test.** `a_deletion_of_the_largest_rows_keeps_its_history_and_fits_the_memory` in `crates/tidemark/tests/resource_limits/large_cuts.rs`. It also checks a view, the retained history and a restart.

**Cost.** See the decision.
