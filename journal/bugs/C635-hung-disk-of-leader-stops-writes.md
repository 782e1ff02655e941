# C635: a leader with a hung disk keeps leading, and stops all writes at its next snapshot

**Found by** a test of the membership, with `fsfreeze`. Writes waited for 6 to 7 s.

**Cause.** The snapshot's file was created on the coordinator's only network thread, and an ingest worker did the same for a checkpoint. Only a disk error caused a handover, and a blocked write did not.

**Fix.** `create_snapshot_file` runs on a blocking thread. The leader of any group hands over once a write has blocked for 2 s, if a follower has fsynced more than it has.

**Cost.** One election after a stall of 2 s on the leader's disk. If all disks stall, no follower is ahead and the leader stays.

**Test.** `a_leader_whose_write_blocks_hands_over`. No test blocks the creation of the file.
The script and its control pass on the fixed build. The Rust tests were not run without the fix.
