# C145: no leader is elected if the holder of the floor answers, but its fsync blocks

**Found by** a tester of the fixes. It is a remainder of C125.

**How it showed.** All members restarted, the former leader had one entry more, and its fsync blocked between the rejoin and the election.
No write committed until that worker was killed.

**Cause.** The holder relayed its log only after a write error, and a blocked call returns none. Its reports kept it from being awaited.

**Fix.** A log also counts as unwritable while its writer has spent 2 s on one batch. The safety of the relay does not depend on why the
holder sends it, so a disk that is only slow causes at most a needless copy.

**What failed.** The first test put a FIFO in place of the sync mark, and passed without the fix: the file is opened for reading too, so the
call did not block, and the write gave an error. The test now replaces `fdatasync`.

**Cost.** One clock reading per batch. The limits in C125's "What remains" apply here too, and the holder must be able to read its log.

**Test.** `the_entries_of_a_member_whose_write_blocks_are_copied_before_an_election`.
