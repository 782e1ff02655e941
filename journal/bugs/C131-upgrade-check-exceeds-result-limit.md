# C131: the checksum pass before an upgrade fails a replay with 53200

**Found by** a tester of the fix of W73 (`upgrade_check_exceeds_result_limit.py`). It was a regression of that fix.

**How it showed.** A retained view grew from empty past `--max-result-bytes`. After an upgrade, a subscription from the empty view `UP TO` its last change gave 53200.

**Cause.** The check buffered the whole snapshot of the last time, although it needs only its checksum.

**Fix.** The stream replaces each chunk of that snapshot with one row that has its checksum. These rows pass through the merger like chunks, so a snapshot that
restarts on another replica is still counted once.

**Rejected.** Only lifting the limit: the snapshot would still take the frontend's memory, and fail once that is short.

**Cost.** The task that receives a chunk hashes it, instead of a background job.

**Test.** `a_replay_before_an_upgrade_needs_no_memory_for_the_rows_of_its_last_time` (disk_format).
