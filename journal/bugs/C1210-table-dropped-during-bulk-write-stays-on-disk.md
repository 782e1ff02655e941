# C1210: a table that is dropped right after a bulk write stays on a follower's disk

**Found by** a new step of `an_empty_disk_and_a_stale_one_do_not_prove_a_time_gone`, which loads 10 MB and drops them to truncate a log. On a busy machine, one worker kept the 10 MB in 3 of 24 runs.

**Cause.** A replica counts the bytes of a dropped table when it sees the drop. A follower that was still applying the bulk write counted only the rows so far, and never the rest or the writes that it had deferred.
The checkpoint for dropped tables was then not due, and the space stayed in use until the log had grown by `--checkpoint-bytes`. An earlier fix covered only a log without any other table.

**Fix.** A detached partition is counted when its bulk write ends, with its deferred writes. **Cost:** none.

**Test.** `a_table_that_is_dropped_during_a_bulk_write_reports_its_bytes`, and the two tests of `last_history_copies.rs` that truncate their log, which meet the race only on a busy machine.
The first fails if `attach_partitions` counts nothing. Only the others cover the caller that adds those bytes.
