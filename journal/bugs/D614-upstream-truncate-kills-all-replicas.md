# D614: an upstream `TRUNCATE` kills all replicas of the log

**Found by** a test of overload. A source's table took 290 MB of 512 MiB. After its `TRUNCATE`, the workers were killed 42 times in 36 s.

**Cause.** A `CLEAR` is one change, so it was admitted as two average rows. Applying it kept each row three times: in its cell, in the undo log and in the changelog. Memory was
checked only between cuts, so every replay repeated that.

**Fix.** A `CLEAR` is applied in slices, whose history goes to disk when memory is short: [large cuts](../decisions/large-cuts.md). It needs no estimate, and so does the `CLEAR` before each new snapshot.

**Test.** `small_changes_of_large_rows_are_applied_in_small_slices` in `crates/ingest/src/table_writer.rs`, and the test of [D615](D615-deleting-large-rows-kills-all-replicas.md) for the spill.

**Cost.** See the decision.
